# Remembering a proven shape

## The problem

At the empty stop of `life/commute`, 30% of the riders had good fixes for half a minute. With the geometry's term set to zero, 98% had. The census still allowed for a fifth of the busy station,
which is 11 of the 25 riders. The other 14 can all stand near one line, so their sky positions left the mirror image open.

## What was tried

| Design | Result |
|---|---|
| Keep a proven hand while the frame is continuous (04bf2c14, "Try a hand that follows the frame, and asking new peers first") | No gain. The layout slips or is rebuilt as a train leaves a crowd, so nearly every rider lost the proof |
| Remember the last proven *shape*, and match later layouts to it | No gain. The last proofs come during the departure, when places are vague |
| Keep the sharpest recent shape | The mirror image is ruled out with a log-likelihood of 100, where 15.7 is needed |
| Let that shape bound the angle too (chosen) | The geometry is ready about as soon as the signal |

The waits of a train of 25 that leaves 30 others and stops alone after a tunnel, as the median and the 90th percentile, on correlator signal under one sky:

| | Seed 1 | Seed 2 |
|---|---|---|
| The first design | 6, 8 | 7, 9 |
| The shape gives the hand | 4, 5 | 6, 7 |
| And the angle | 3, 4 | 4, 5 |

## Why it is sound, and where it is not

A proof is a bound's own claim, with a wider margin. Using it needs no continuity, since the present ranges show whether the shape is still there, and `k` peers are left out of that match.

A proof may stem from an epoch outside the envelope, and a real train turns, which the envelope's rides do not. So the shape never counts alone. What it newly rests on is that a turn is not hidden by more than a
fifth of the devices that are heard.

`neighbourhood_bench reshaped --seeds 450 --from 33` mirrors, turns or scatters rooms in a tunnel, with liars. The worst error was 0.38 of its claim.

The proof's angle was first kept as one level, and used as an offset. Beside a weak signal an offset costs far more than a variance, and one second of `CheapClocks.DoNotStall` passed 250 m. Both parts are now kept.
The figures above are from before that change.
