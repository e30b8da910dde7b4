# Finding the signal sooner, and finding it again

## Problem

A strong signal that is first found after 10 s may already have been moved, so a device in a crowd then states 10 km for good. In `slow_start_in_a_vehicle`, 45 devices at 23 to 33 dB-Hz
start in a vehicle at 78 m/s, with tuners up to 500 Hz off. Seven of them ended so, and lone devices were about as slow. All runs here are virtual, on the correlator signal.

## The start

The first quick round was too narrow for the ride, and lined up three or four satellites at a wrong velocity. Second looks and searches of the carrier then spent several seconds on that
find, while the one round that could succeed came only every fourth second. The table counts the devices of two seeds, 90 in all, that took over 8 s.

| Change | Slow devices |
|---|---|
| Before | 34 |
| A wide quick round third, and after a deep find; the assistance's ride in every early round | 15 |
| The assistance's ride prevails over an unproven reference's velocity | 12 |
| Two blocks for each guess of a wide round | 3 |
| Two quick rounds once the ride is known, and no second look at the first round's find (fa990f0) | 0 or 1 |

The last two rows count a device from its first seven satellites, which is when the monitor first places it. The others waited for the pilots too, which adds about a second.

Longer quick rounds had a price that we had not expected. With six satellites, the best frequency of each fitted a ride of 9 m/s better than rest did, and steering then ran off along the sidelobes.
A ride must now hold 1.5 times the power of rest. Over 24 seeds of `runaway_with_distances_alone` the mean number of fixes was 26.7 before, 25.9 with longer rounds, and 29.8 with that
margin and a steadier test of the tuner's drift (fe2246e).

## After a step of velocity

A device noticed the loss in one epoch, searched for its velocity in the next, and found its time again in a third, because the search leaves 1.5 m/s and the pilots need less. The assistance's place
shows the new velocity within two renewals. A device that has lost most of its satellites now rides on with it (3c11bb4).

| Case | Search alone | With the assistance |
|---|---|---|
| 24 devices: seconds without a good fix at a start to 25 m/s, and at the stop | 4 and 3 to 4 | 2 to 3, and 2 |
| Eight devices and a ride that starts in a tunnel: fixes in 38 s, over eight seeds | 185 | 194 |

After a tunnel the signal is back in the first epoch, but the pilots take one to three more to confirm the time.

Real assistance may be a fixed position. It is therefore followed only if it agreed with the signal's velocity when the signal was last held.

## Poor skies were not the search's

We expected the poor skies of the GPS station and of `abyss` to be late starts or lost locks. They were available 99.97% of the time, with every satellite in use. Their median bound lies at 73 to 76 m,
so 3 m decide 20 points of the good-fix rate.

One part of that width was the timing's. With GPS alone a solution allowed for 12 ms for ever, though the pooled bit edge gives the time to a fraction of a millisecond. The limit now follows the edge (2294098).

| GPS station, 70 s | 12 ms | By the edge |
|---|---|---|
| Sky 1008, nine satellites | 45.6% | 61.4% |
| Sky 1004, nine satellites | 89.2% | 92.3% |

The narrower limit exposed a fault that the 12 ms had hidden from the claim of the time. A peer whose clock had moved by a whole bit, within its own allowance of 50 ms, still voted its time confirmed,
and others adopted it to within 15 ms. A vote is now confirmed only while the voter's own range is that narrow.

It also exposed a false lock. At 37 Hz off the carrier, a change of bit in the middle of a block adds power, so the edge points half a bit away. There the halves of a block read the frequency
as right. Strong devices stayed so for good, 10 ms off and at a third of their power. The edge is now read with the carrier's offset taken out, which the quarters of a block still show, and it limits
the time only after eight steady epochs.

## What did not help

One lone GPS device at 45 dB-Hz has a level of 255 to 450 m for five seconds, which keeps a test's availability at 91.7%. Two of its satellites fade by 15 dB, and the guard against cross-correlation drops
them. We kept them, and counted the leak as noise. The level was still 255 m with all ten, so the guard stayed as it was.

A restart with GPS alone still waits up to 8 s for a subframe. Without timestamps, a device at 15 dB-Hz takes 4 to 8 s for BeiDou's code to give the time, and no peer can help it.
