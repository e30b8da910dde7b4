# What limits the good fixes of weak places

Five figures missed their targets: `station` and `deep` with GPS alone, and `concrete`, `abyss` and the station's vertical bound with the all-clear. Each suspect was knocked out in turn.

The runs are short: `canopy plan --signal correlator --no-solo` over 36 s, counted from 26 s, and for `abyss` over 55 s from 40 s. They compare with one another, and not with the published figures. None broke a promise.

## GPS alone

| Good fixes | `station`, 4 skies | `deep`, 3 skies |
|---|---|---|
| As it is | 81.1% | 10.8% |
| Without the storm's hypothesis | 99.1% | 35.1% |
| Also without the hypothesis of wrong peers | | 45.6% |
| Attempt: move 1e-8 of the risk from the lasting threats to the storm | 93.5% | 21.7% |

The storm alone limits `station`. In `deep` both must go to reach the target of 45%, and a ride then sets nearly every wide bound.

The attempt keeps the sum of the risks, and would probably meet the station's target. It was not kept. Given a storm, it raises the chance of a violation from 2e-4 to 1.2e-3, and `open/storm_that_looks_calm` already breaks bounds.
The bound would cover less, with no new evidence for it.

## With the all-clear

| | `concrete`, good, 4 skies | `abyss`, good, 1 sky | `station`, vertical bound, 2 skies |
|---|---|---|---|
| As it is | 88.8% | 82.9% | 77.0 m |
| Without the hypothesis of wrong peers | 91.6% | | 67.1 m |
| With accelerometers | 89.8% | | |
| Attempt: weak devices range all at once, as [a guest's hosts](../system/guests.md#hosts-range-all-at-once) do | 90.6% | 86.5% | |
| Attempt: the storm's unused risk goes to the lasting threats | | | 77.5 m |

The wrong fifth costs the vertical bound 10 m, which is more than its miss. In `concrete` it is the largest cause, but rides (5.2%) and errors over 15 m (1.6%) lie behind it, so no one remedy gives 95%.
In `abyss` a ride sets nearly all the wide bounds, and [accelerometers mend that](all-clear.md#the-targets).

Ranging all at once was not kept for these devices. Its gain is within the noise of so few skies, and it was not tried on rides or slow links. It is the next thing to measure.
