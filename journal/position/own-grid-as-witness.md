# The device's own grid as a witness against its geometry

## Problem

The first sweep found 62 violations in 450,000 fixes, with errors of 75 to 415 m at a confidence of 0.98. In those from
geometry, the layout had put *this* device in the wrong place: a mirror image after a partition healed, or in a
newcomer's first seconds. All peers then agree with each other. The one grid that disagreed was the device's own, and the
gate threw it out as misaligned. We had built the gate on the belief that the majority is right, but the majority shares
one error: the device's own place in the layout.

## Options

| Rule when the own grid is gated out | Result |
|---|---|
| Ignore it | The violations above. |
| Solve it alone on the pooled axes, and widen the bound (6537179) | Missed the worst cases. By then the device had followed its peers' lead, its own peaks lay outside the shifted slices, and the grid counted as unusable. |
| Solve it on its own axes, widen the bound to reach both places, and keep looking where the own grid says (2678fe8) | Caught those. A mirrored group 500 m away still passed: two or three own slices happened to stay in range, so the grid counted as agreeing. |
| Also count it as agreeing only within 60 m, and keep the own view if more peers than could lie share it (4a337ed) | That scenario went from 11 violations to none, at the same good-fix rate (93.9% and 93.8%). |

We did not choose `no_fix` or the solo fix. A device under a repeater looks the same from inside, and then it is the own
grid that is wrong. A bound that reaches both is right in either case. We first gave such fixes a confidence near 0, and
67% of them were within 15 m: mostly the own grid is off through standing echoes.

The witness needs a signal that one device can solve, about 13 dB-Hz and up, and an error over some 60 m. It is a second
line. The causes were fixed in the geometry.

## A witness that is absent

A sweep of 12 million fixes at 6989cc8 still had five violations, in two scenarios. One was a newcomer's first fix, made
before it had a grid. The others were devices carried off at 29 m/s, whose own grids had been blind for ten seconds. A
blind grid passes the gate and contradicts nothing, and steering by the wrong fix kept it blind. So in these two states
the burden is reversed: no fix until the own grid is in the sum, or shows the signal. The first fix comes 1 s later.

## The opposite case

A device under a repeater must not believe its own grid, and it can only tell by power. A limit on the jump in its own
power failed when a fade of 18 dB brought a repeater back to the usual level: a solo fix 216 m off. Distrust now lasts
until peers vouch again, and a device that is far louder than its sound peers distrusts itself, with the noise taken out.
The price is that a few devices in the open, among many with no signal, give no fix.
