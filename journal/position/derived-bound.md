# One derived bound, raced against the guards

## The problem

Release 0.1 had solution separation over satellites under some 57 guards, whose constants were fitted to the sweep. Eight scenarios inside
its envelope broke the bound, the worst by 801 m, and the guards refused sound devices: four people under open sky beside thirty deaf ones
had no fix. Each new guard had been answered by a new way through, so we replaced them with a table of threats. The old bound is
at bd4a0de, and the first new one at 713ad01.

## The race

Both run on correlator signal in virtual time, with GPS alone. The new figures also hold the new relative geometry and the new
way of finding the time, and lack the exchange of data bits, since those changed in the same release.

| | Guards | Derived |
|---|---|---|
| Wrong fixes in the eight fault scenarios, four seeds each | 359 of 23,840 | 0 of 18,186 |
| Worst error over bound there | 9.2 | 0.72 |
| Four under open sky beside thirty deaf: their availability | 0% | 100% |
| `station`, 16 skies of 60 s: good fixes; median bounds | 99.8%; 36 and 74 m | 92.9%; 50 and 98 m |
| `deep`, the same | 99.5%; 45 and 75 m | 47%; 76 and 146 m |
| Lines, with the solver and the gate | 1,739 | 3,237 |
| Named constants in them | 113 | 103 |
| Tests of evidence beside the hypotheses | about 57 | 14: seven screens, and seven that open or widen a doubt |
| CPU of fusion and bound among 60 devices, by `perf`'s own-symbol samples | 0.07 ms | 0.17 ms, and 0.46 with three systems |

The code is not smaller. It has two wrong satellites, three systems, a measured variance and a census, which the old one had not. What changed is
that a wrong fix now points at a row of the table.

## Why GPS alone is wider

We switched parts off, on eight skies of 42 s. These are good-fix rates and median bounds.

| | `station` | `deep` |
|---|---|---|
| Whole | 98%, 53 m | 42%, 77 m |
| With the barometer trusted to 8 m | 99%, 51 m | 49%, 75 m |
| With no wrong peers | 99%, 49 m | 65%, 70 m |
| With neither | 99%, 47 m | 74%, 68 m |

What is left over the old 36 and 45 m is mostly the ride at 100 m/s, which sets two thirds of those bounds, and the geometry under a device's own
faults. The old bound allowed for 30 m/s. A further 4 m was a time that a subframe had fixed only to 12 ms, which the bit edge now narrows.
Every one of these terms is a fault of the envelope that the old bound did not cover, so we kept them all. With three systems both scenarios are good again.

## Choices

- **The largest level, not a sum of risks.** Every lasting fault has a prior of 1, and exactly one combination is true. ARAIM's sum would only
  charge for combinations that exclude each other.
- **The variance is measured from the residuals.** The envelope's 10 m of shared excess path gave `third-of-sky` a median of 79 m and 36% good.
  The likelihood-ratio region, with earlier minutes counted, gave 59 m and 92%. We feared that exponential errors would break a Gaussian
  pivot. In `separation_bench`, with a million fixes a case, one in 100,000 passed 0.52 to 0.77 of its bound, and that grew by about 0.1 a decade.
- **A ride is dated by the own window's last blocks.** The total power of the window left 30 to 50 m open, and set 98% of `station`'s bounds at a
  median of 48 m. The blocks gave 41 m, and coherent sums of pilots with a prior for the worst moment 35 m. Two strong satellites across the way then
  hid a ride, until each satellite's word was capped.
- **An unlucky sample has a prior of its own.** One quantile at the whole risk took 11 of 19 peers for wrong, and left `thin-link` 38% good. Two tiers gave 60%.
- **The fix is the own grid's or the pool's, never a blend.** A blend would need the pool's geometry to be as good as it says.

## Wrong guesses about the memory

Nearly every wrong fix after the first design was in what the device remembers of its own signal.

| We thought | What broke it | Now |
|---|---|---|
| Jumps can be added up | Repeaters in spells, each in a new direction, where one step was missed | The place that the signal left is kept |
| A jump matters only while witnesses are heard | A lossy link hid them in that epoch, and they returned | Any jump in a crowd is kept |
| Comparisons with peers average down | A layout that liars have turned is wrong in the same way in every epoch | Only the signal's noise is averaged |
| Peers who agree clear a doubt at once | They had jumped too, or were a pocket of liars | Three comparisons, under the largest crowd seen |
| The place before a jump is true | The device had started under the repeater | It is only as sure as peers had made it |
| Only a signal with a known time can be tracked | A lone GPS device needs 8 s or more for the time | It is tracked from the first lock |
| A correction of the time blurs the track | An oscillator's jump of 0.7 s blurred a well-timed track by 2 km, and hid a repeater's 1,190 m (13 times the bound) | Only a track that no timed place has borne out is blurred |
| A neighbour who finds nothing is deaf | Without timestamps, 17 neighbours at 7 to 12 dB-Hz never locked, and all 23 fixes of a device under a repeater were wrong | A neighbour without a clock may be a witness |
| Only a strong late signal is suspect | A deaf device got a repeater's at 27 dB-Hz, and its 34 witnesses went two epochs later | Any late signal that has witnesses waits for their word |
| The peers' word holds until the signal jumps | A jump of 430 m went unseen in 6 s without signal on a ride, and a gap of 8 m from 45 s before set the bound | It ends with a loss too |
| One solution of the own grid can stand for the other | The remembered one had a level over 440 m and missed a jump of 179 m, while the bound rested on a sharper one | That one is tested too |
| The first grid ends a silence | The link greets first, and the grids came 70 ms after the fix | A greeting reopens the inquiry |
| Only the own grid need be held against the track | Two other liars made the pool sharper than the own grid, which could not see its jump of 215 m | The bound reaches a track that is sharper than the sighting |

## What no rule settles

A sound device among deaf neighbours and a device under a repeater among weak ones who have not found the signal have the same inputs for a
long time. So have a blind ride and a repeater that starts. The envelope asks for a fix in the first case and none in the second. Where the
evidence leans to a repeater we refuse, since a wrong fix costs more than a lost one. [integrity.md](../../docs/integrity.md#limits) lists these cases.

Counting neighbours without a clock has a price. In a hunt's scenario with 13 deaf neighbours and no timestamps, the one strong device went from
its solo bound to 100 times that. We chose it over 23 wrong fixes. The cure would be a search by the weak neighbours over place and clock
together, which we have not built. A device used to refuse whenever enough newcomers were undecided, and so lost 18 fixes in that scenario.
It now waits only in its first inquiry, and afterwards states the assistance's limit.
