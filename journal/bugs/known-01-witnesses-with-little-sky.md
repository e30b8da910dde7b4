# Witnesses with little sky were taken for deaf

Found by the tester `known`, a model, from a caveat in the manual.

## How it showed

A device under a liar of 200 m had ten witnesses of 10 dB-Hz that saw a quarter of the sky. After 17 s it stated its solo bound, and its covered fixes broke that 4.9 times.

## Cause

The census judged a neighbour by its mean power over all satellites, at the place where it looked. The false claim was wider than that mean: that a witness shows *something* within 17 s.

## What we considered

| Idea | Why it fails |
|---|---|
| Judge each satellite by itself | It mends this scenario, where the neighbours follow the device to within 200 m of the truth. With a liar of 500 m and an assistance limit of 1 km they look beside every peak. The old code broke that on 4 of 4 seeds, with timestamps. |
| Search each satellite over all the code that 10 km allow | By calculation, one satellite at 10 dB-Hz reaches 3.6 deviations in 15 s, where the noise of those cells reaches 3.7. A ride that the device's signal does not share adds the Doppler axis. |
| Wait longer | Clause (a) needs the witnesses for only 4 s, and then holds for good. |

The last row ends the matter. In `regressions/liars/witnesses_that_look_deaf.toml` ten neighbours have 10 dB-Hz and the whole sky, and lose it at 4.05 s. Nothing has found 10 dB-Hz by then, and the one strong
device leads them 500 m off. They send what deaf neighbours send. The old code broke its bound there on 6 of 6 seeds. `open/deaf_neighbours_look_like_witnesses.toml` has the same inputs with a sound device.

## Fix

No signal, or lack of it, excludes a neighbour any more. Only the link does: too few neighbours, a thin budget, a late link, or silence. That removed the weights by shown power, the guidance
and its timers, the signal limits in messages, and the search that asked neighbours that are no peers whether they have signal. Those now count as long as the link has no room for them, which also
closes the suspected case of witnesses that are no peers. The old code broke `witnesses_that_are_no_peers.toml` on 3 of 4 seeds.

## Tests

`regressions/liars/witnesses_with_little_sky.toml`, `witnesses_that_look_deaf.toml` and `witnesses_that_are_no_peers.toml`, and `Census.NeighboursThatShowNoSignalMayBeWitnessesForAnyLengthOfTime`.

## Cost

A sound device among ten deaf neighbours keeps its fixes, with a bound of 10 km, for good. That breaks "never worse than alone", and the pair above shows that it must.
`strong_device_among_deaf_ones` and `deaf_crowd_without_timestamps` went back to `open/`.
