# Searching for a velocity, and for a tuner's offset

All runs are virtual, on the correlator signal, with GPS alone, unless they name the daemon.

## Velocity

After a step to 35 m/s a cluster had no fix for the whole ride, and a lone daemon at 20 m/s never started. The cold search tried one
frequency for all satellites, and motion gives each its own.

Adding velocity to the cold search would multiply it by about 700. But the two cases each have something to spare.

**After a step, the code phase is known.** A satellite that has been approached at some speed for some time is earlier by their product, so
each Doppler bin has its own code phase, and nine taps cover the doubt about when the step came. That is 3,500 blocks and no scan. Fixes
return two epochs after a step to 15, 35 or 100 m/s, for 20 devices at 15 to 20 dB-Hz and for 40 at 10 to 15.

**A lone daemon's signal is strong.** A quick round already scans every frequency. It now also keeps each satellite's best frequency at each lag,
detects on those, and fits a velocity to the frequencies by consensus. By our estimate that needs 5 dB more signal than a search at
rest. Four lone devices at 30 to 35 dB-Hz start as soon at 100 m/s as at rest.

A weak cluster that starts on the move has neither. Its search takes the velocity of the assistance's place as a guess, in three rounds of four.
That works where the network's position moves along smoothly, as it does in the simulated world, and costs nothing where it does not.

## The tuner

An offset between carrier and sample clock looked like one more state for a Kalman filter. We did not build that. The code gives the clock's
rate only to about 8 m/s in an epoch, which is 40 Hz, and peers align their Doppler by each other's rates. Every sound device would have paid for
the state with that noise. So the offset is exactly zero until evidence stands out.

It took four kinds of evidence, each found by a case that the others failed.

| Case | What showed it |
|---|---|
| All devices 220 Hz off | The code drifts from the carrier, by 42 m/s. Three epochs show that. |
| A lone device 1,000 Hz off | At 190 m/s the peak leaves its slice before a first solution. Two finds a second apart give the drift. |
| One device off among sound ones | Its own slices are empty while the pool's are not, so it searches its carrier at the known code phase. |
| Each off by up to 1,000 Hz | The pool has no solution either. A lead that shows nothing is now searched the same way. |

The last case started after 25 s with the first three rules, after 20 s once the pool's mean power replaced its median, and after 8 s with the fourth
rule. That is as soon as sound tuners start. The daemon on a recording 1,000 Hz off gave 2 fixes in 40 s. It now gives the same 32 as on the clean one.

## A tuner's offset without peers' clocks

A hunt found a device that fixed alone after 38 s, and never among 47 peers whose ranging gave distances only. We first suspected the time, as its
reason was `finding_time`. But its finds were noise, and it had simply never tried its own frequency. A tuner's range holds 156 guesses, and one deep
round in four tried nine of them. That suits a lone device, which most likely has no signal. Where peers have fixes the signal is there, and eight
empty rounds point at the tuner. So each later round now tries six narrow guesses and nine wide ones, at two thirds more work until the find.

| Distances alone, correlator signal, good fixes from 30 to 50 s | One round in four is wide | Every round is both |
|---|---|---|
| 24 devices at 15 to 20 dB-Hz, tuners within 500 Hz, 3 skies | 64% | 95% |
| 40 devices at 10 to 15 dB-Hz, sound tuners, 3 skies | 79% | 85% |

The second row shows only that sound tuners lose nothing. The order of guesses is still random, so a lone search can still win by luck.
