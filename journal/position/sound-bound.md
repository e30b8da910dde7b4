# A fallback that an app can use

## The problem

A rider outside a crowd has errors of 5 m and states 14 km, so gpsd has no position. The envelope forces that bound. The status named no problem, and five riders' sound bounds were over 75 m in a third of their seconds.

## Stating the sound bound

`--nmea-bound sound` swaps the two pairs of bounds before the NMEA writer, so the dilutions, the limit of 1,708 m and the error sentences all follow. It changes no refusal.
The first version did the same for GeoJSON. That put a narrower number under the name `bound_h_m`, so GeoJSON now keeps both pairs under their names, and repeats the chosen one as `radius_m`.

A wide bound is no entry in the status's `problems`. It is a lone device's normal state, and an alert on those entries would never end. It has its own field, `bound_cause`.

## Narrowing it

The sound bound shared the strict one's geometry, which does without the own signal while that is in doubt. In a group of five, the own signal is much of what orients the layout. A pool of ten or fewer now bounds its geometry a second time, with the own signal trusted.
A crowd does not, since the geometry's bound is dear there and one signal adds little. Nor does a device whose signal is displaced, since its layout may remember the false place.

| Five used riders of `life/late-night` at rest, skies 8201 to 8206, from 15 to 60 s, correlator signal | Before | After |
|---|---|---|
| Sound rate | 62.8% | 82.4% |

The count of wrong peers stays in that geometry, because a peer that is not pooled still helps to turn the layout.
The risk is a small lie that has just ended, since the sound bound is owed again at once. In 15 runs in which one rider had been under a liar of 40, 100 or 250 m, none of 3,405 fixes broke a bound.

## Never worse than alone

An open scenario's ceiling on breaches could hide one in the sound bounds. Every scenario that is compared with its solo run must now have none there. All 22 open ones pass.

## A group whose crowd has gone

Later the riders of `life/late-night` had a sound rate of 36%. In a trace of two skies, the pool's level was 36 to 52 m without the geometry's term, and 70 to 115 m with it. The ride's reach added nothing.
The census remembers that the wrong fifth of a former crowd may have stayed, so all four companions counted as wrong, and nothing oriented the layout.

But the sound bounds are owed only while every peer that the fix names is sound. Their geometry now allows for the neighbours that the fix does not name, or for a fifth of the present neighbours if that is more. The fifth is what a group that never met a crowd allows, for a lie that has just ended.
The strict bound's geometry is unchanged, and only that one proves a shape for later epochs.

| The riders' sound rate over the first 145 s | Before | After |
|---|---|---|
| Sky 1 | 77.2% | 83.4% |
| Sky 2 | 68.2% | 87.6% |

An audit checks this geometry as the claim `sound_lever`. We aimed 60 audited runs at it. In each, a group of 3 to 8 loses a crowd of 16, while up to three fifths of the group are under a liar or repeater of 15 to 120 m, or range 8 to 50 m long. Those faults end between 2 s before that and 16 s after it.
None of 8,306 levers and 21,107 sound bounds was false. The worst errors were 0.56 and 0.29 of them.
