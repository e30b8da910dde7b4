# The geometry's bound: solution separation in place of fitted tails

**Problem.** The bound on the lever was a sum of 19 terms. Its tail for blocked pairs was `2000 / (r + 4) + 3000 / (d - 1)^2.5` m²,
fitted to a sweep, and it gave five devices 100 m where they erred by 3. It assumed that a bias begins with a step, which a ramp
defeats, and that a ride is at most 30 m/s. Trust came back after a count of epochs. Sky positions were no part of it, though
three systems make them good to 7 m.

Figures are from `neighbourhood_bench`, 4 seeds: the lever's bound in metres, as median / 95%. The old bound is commit `6b40159`.

| Case | Fitted tails | Derived |
|---|---|---|
| Five riders, sky positions of 7 m | 75 / 102 | 35 / 53 |
| Five in a station, 11 m | 100 / 160 | 48 / 67 |
| Eight riders | 45 / 83 | 25 / 42 |
| Links of 40 m | 23 / 52 | 11 / 37 |
| Ranging to 40 m, links of 100 m | 25 / 105 | 15 / 44 |
| Station of 40 | 16 / 25 | 18 / 29 |
| Harsh ranging | 22 / 42 | 25 / 62 |
| Two halls 200 m apart | 36 / 50 | 53 / 80 |
| Four carried at 30 m/s: worst error / bound | 1.54 | 0.37, with the ride's hypothesis |
| Named constants in the bound's files | 60 | 27 |
| CPU among 60, ms a second, on a loaded machine | 0.87 | 1.39 |

Small groups gain by half. Crowds lose a little, and their rims more, because the new bound covers what the old did not: this
device's ranges and signal wrong together, from the first second. It costs two or three more factorisations. We chose it because
no wrong answer outranks speed.

## Options that we weighed and did not build

- **A free bias for every device** needs no choice of sets. It makes 180 unknowns of 120, and treats all seven peers of a small
  group as wrong where one can be.
- **A Gaussian that covers the exponential excess** (Bernstein's bound) gives each pair of five devices a deviation of 44 m at the
  envelope's 15 m, which leaves only the sky. Leaving out the three worst pairs keeps the other seven.
- **Sky positions in the estimate itself.** A device under a repeater would then move its own place to suit. They enter only the
  bound, where a hypothesis can leave them out.

## What narrowed it

| Step | Station, 7 m sky | Five riders |
|---|---|---|
| First version (station with 11 m sky) | 26 / 44 | 60 / 84 |
| The ride as a hypothesis of its own, not a free drift; offsets added as vectors | 16 / 40 | 44 / 74 |
| Each side of a fold weighed by the sky, not assumed right | 16 / 40 | 40 / 58 |
| An excess and a bias are never negative (`7f8018f`) | 16 / 33 | 33 / 54 |
| The lever of the sound devices (needed, see below) | 19 / 35 | 36 / 54 |
| The rotation's error across the lever, the ranges' along it | 18 / 31 | 35 / 54 |
| Four seconds of ranges where there are few devices | 17 / 28 | 35 / 53 |

The rule that a minimum at `d` with a loss `Δ` counts as a variance `d² / 2Δ` came from asking how many deviations it still needs
beside it. It replaced a cliff at a loss of 18, below which the whole distance was added.

## Wrong guesses

The first version (`b92e0f9`) held in 300 hostile trials of the bench, and then failed a dozen end-to-end regressions.

- **That the pool's own lever is the one to bound.** Six liars in a room turned the layout until the hall agreed with them. Their
  own grids kept the pool's middle near, so the lever was short and its bound true, and the fix was 200 m off. The fix then rests on
  the hall, and so must the bound.
- **That first order finds the worst set.** Each of six liars that carry a rotation matters little while the other five remain.
  The ends of the layout are now tried as sets.
- **That dropping the liars' terms from a likelihood ratio removes them.** They had drawn the fits of both hands to themselves.
  The true hand lost by 10, and won by 9 once both were fitted again without them: 106 m of error against 76.
- **That a grid with power confirms its place.** Riders keep the satellites across their way, which say nothing of the ride, and
  their dead slices have no slope, which reads as "no offset". The error reached 420 m in 10 s. Power is now measured in the
  direction that the position is worst known in. Testing it after the dead slices were dropped still passed half of the riders,
  since noise chose which remained.
- **That an outsider's bias shows in its own test.** Seventeen devices whose ranges ramped together pinned each other, and the
  aimed search took that to 1.2 times the bound. We first blamed the prior on the bias, and loosening it changed nothing. Leaving out
  every range between two suspects nearly cured it, but took the station's 95% from 31 to 43 m. Only those outside the rest lose theirs now.
- **That a remembered sky position may simply fade.** A stale one is older than the steps that limit the slip. Dropping all that
  missed one epoch took the bound under 40% loss from 34 to 85 m, so one may now miss a quarter of the memory (50 m).

The second fit of [biased-outsiders.md](biased-outsiders.md) is gone. One more start, among the peers and with a bias, and a loss
without the worst fifth of the ranges, find the same place.

## Forged reports

Five forgers among 30 who reported noise left 7% of the fixes good. We first excused their ranges from the tests of the whole layout,
which restored the geometry but not the pool: their clock offsets were taken for a jump every second, and spoiled everyone's clocks. A
jump shows whoever measures it, and a forgery only in the sender's own report. Leaving those reports out gave 97%.
