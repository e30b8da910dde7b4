# Peaks that are not the signal

The bound covers one wrong satellite. Two sweeps found ways to get several at once.

## Code sidelobes

After every clock in a hall at 40 dB-Hz jumped by three chips, fixes went on, 300 to 500 m off. A C/A code has sidelobes
24 dB down at a quarter of its lags. At 40 dB-Hz these are as strong as the signals that Canopy is built for, and pooling
lifts them alike.

| Design | Result |
|---|---|
| Remember each satellite's power, and refuse peaks 16 dB under it until a search has run (f4234a4) | Stopped 1,682 violations in the scenario that it was made for. A newcomer has no memory: 49 violations when a crowd entered before the jump. It also refused 30,500 of 11 million seconds, real fades among them. |
| In every epoch, scan three blocks of each satellite at all code phases, and drop a slice that is outshone by 9 dB elsewhere (48c03aa) | None in either scenario, and no state. It costs 36 scanned blocks, about 0.25 ms a second. |

We had taken a full scan to be too costly to run while locked, because a search is. But any peak with sidelobes worth
fearing is 24 dB above them, and shows in 60 ms.

## Satellites that are not there

With 166° of sky blocked and four strong satellites left, two noise peaks of about 3 σ made up a set of six, and one fix
was 5.6 km off. The test for signal had passed on the four true ones alone. Faint peaks now count only if they pass that
test *among themselves*. At 5.5 σ it cost solo devices too much: over 5% of their seconds had no fix. It stands at 4 σ,
and a bound over 250 m, which is where such sets end up, grows by the width of an image.

## A deadlock found on the way

One of those failing scenarios was also only 63% available, at 40 dB-Hz. Devices took the layout's orientation only from
confirmed grids, and could not be confirmed without placed peers. Walkers break the tie, so no shipped scenario showed it.
With 17 standing devices in a hall of 170 m, taking found grids too raised the good-fix rate from 15% to 100% at
40 dB-Hz, and from 85% to 99.3% at 15 to 20.

## A first lock among blocked satellites

The independent hunt found two locks 1.5 and 2 km off. Each had four strong peaks that the search had lined up, and two to four peaks of 2.5 to 4 deviations on
satellites behind a wall. The rest had to stand 6 deviations over noise, but that is a Gaussian's figure, and a sum of four squared deflections passes it about once in
ten thousand tries. A device that is searching tries every second. The test now takes the tail of the gamma distribution, at the odds that a lock on pilots needs.

That change (6d655cd) was taken out for a while, because it shifted the course of the regression `false_turn_liars_in_doubt` and uncovered a misplaced
newcomer there. It is back, and the false lock is the regression `noise_confirms_a_false_lock`.

## A reflected pilot in the test of the lock

Under half a sky, three strong devices had ranges that agreed within 3 m, but for one pilot that a reflection had made 50 m late. Its wide variance kept it
from being excluded, and its residual alone took the odds of a true lock under a million. Every pilot then counted as a possible side peak, and there were 2 fixes in
15 s. The test may now pass over as many pilots as the envelope still lets be wrong, and pays the odds against picking them. That run has 29 fixes.
