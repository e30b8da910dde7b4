# A storm behind a reflection

## What was wrong

`storm_behind_a_reflection` passed its bounds by 2 to 6%. A trace of its ten ranges showed that the fit left out two, where GPS alone allows for one wrong satellite: the reflection, 88 m late, and a sound one, 43 m early.
The evidence for a storm was read from the eight that were kept, and they looked calm. The device had thrown away a contradiction of ten deviations.

The bug was larger than its row said. `storm_bench` draws ranges directly, under storms of 5 to 7.1 m a degree and up to 50 m. With GPS alone, 2 to 9% of those skies broke a bound, and in most of them the misfit was plain.
Its crowds have no error of geometry, so they are a harder case than whole runs: one of 160 such storms over eight simulated devices broke a bound.

## What was tried

The counts are broken bounds in 10,000 skies of nine GPS satellites above 15 degrees, with a reflection. A storm is *visible* if the envelope's harshest calm venue gives such a misfit in under one epoch of 100.

| Design | Broken | Of those, visible |
|---|---|---|
| Before | 865 | 628 |
| Judge the slopes by the left-out satellites too, but for those that may be reflections | 584 | 350 |
| Any left-out satellite that no reflection explains is a plain storm | 281 | 61 |
| The misfit of all sure peaks, with only late satellites excused, is a plain storm at 2.5, 2 or 1 deviations | 183, 147, 73 | 16 |
| That at 2, and a plain storm may lie off its plane by 0.3, 0.6 or 1.4 m a degree (the last is chosen) | 135, 129, 125 | 10, 4, 0 |

The first was the plan that [the earlier entry](../position/steep-storms.md) named, and it fails for the reason that entry gives: no plane fits a storm that leaves half of the sky calm. Asking whether a calm sky fits needs no model of the storm.
The same bend let storms through that were already taken as plain, so the bound allows for it then. A threshold of 1 deviation cost up to three points of good fixes under a calm sky.

Over all eight kinds of sky of the bench, 3 of 320,000 storms were then still both visible and wrong. All three were errors in height, under storms that were taken as plain. A bend only adds delay, so it raises the level of the plane that fits,
past the prior for a level. With that prior doubled beside the bend, none of 960,000 is both (`storm_bench 60000`).

Under a calm sky the bench's share of bounds within 75 m falls by at most 0.6 points, but by 2 points where the excess paths are at the envelope's limit.
In runs of 55 s on skies 8101 to 8103, before the last step, `concrete` stayed at 64.7% good fixes, and `station` with GPS alone went from 41.3 to 40.2%.

## What stays

Between 0.1 and 2.6% of the bench's storms give ranges that a calm sky gives at another place, and break their bounds by up to 1.8 times. The one whole run above is of that kind, with residuals of 4.5 m beside one late satellite.
`open/storm_that_looks_calm` is the strict case: its ranges are within 2 m of those of `twins/storm_that_looks_calm`, whose crowd stands 68 m away, at the same height within 5 m. `OpenTwin` holds that.
Covering it is the blanket slope that takes GPS alone from 90 to 1% good fixes. A surveyed receiver's report would end it.
