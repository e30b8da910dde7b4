# Hunting wrong fixes

**Problem.** The bounds are derived for a risk of 1e-7, but a derivation covers only the faults that its author
thought of. With no faults, the first whole device made no wrong fix on the station. The first sweep of 200
random scenarios had 62 violations in 451,000 fixes, in 11 scenarios.

## What made failures cheap to understand

A violation's size says little. Three things turned each into a diagnosis within minutes:

- **The faults around that device in that second**, its own and its neighbours', with those that had just ended.
  Most early failures came in the second *after* a partition ended, which a list of active events would have
  hidden. The sweep now prints this line.
- **Splitting the error** with the truth, in a private build: the part from relative geometry (the weighted error
  of the peers' offsets) and the rest. In the first batch, nine of the ten worst were geometry, with errors of 50
  to 410 m beside signal errors under 20 m.
- **Near misses.** Every fix above 0.8 of its bound was read. Noise alone did not get there in these runs, so each
  was a mechanism that another seed would push past 1.

## Random against aimed scenarios

| Scenarios | Fixes | Violations | New kinds found |
|---|---|---|---|
| Random, first device | 451,000 | 62 | Misplaced self; repeater under a fade |
| Random, after those were fixed | 1,004,000 | 80 | Repeater while cut off; repeater for a moment |
| Random with three times the faults | 573,000 | 0 | None |
| One kind of fault repeated every few seconds, on small clusters | 618,000 | 2 | Sidelobes after a clock jump |
| The same, with more strong signals | 878,000 | 6 | Blocked sky hides a repeater; peers who overlap on two satellites |
| Only `carry`, `bad_ranging` and link faults | 574,000 | 6 | A device picked up from among its peers |

Tripling the faults was my first guess for a sharper sweep, and it found nothing: more faults mostly give more
`no_fix`. Wrong fixes live at the *edges* of one fault, while everything else still works well enough to give a
narrow bound. Repeating one fault, for short spells, made many edges for each CPU second.

Once a kind was understood, a scenario written for it was a thousand times richer again. The sidelobe failure was
one violation in 618,000 fixes, at 1.07 times its bound, and looked like a tail. Ten pairs of devices at 41 to 46
dB-Hz with four clock jumps gave 1,682 violations in 27,284 fixes. These are the files in `tests/verify/sweep/regressions`.
Each was checked to fail on the old code; two that I wrote from the diagnosis did not, and were replaced by the
failing scenario itself, cut short.

## Wrong guesses in the fixes

- **Sidelobes.** I expected them on a third of the satellites, so that requiring 85% of the satellites would rule
  them out. That left 6 violations in 17,185 fixes: with cross-correlation added, nine of ten satellites had a peak.
  Making the device search first, when its power had dropped 16 dB, left 9 in 34,361, from devices that had never
  seen the strong signal. Any guard built on history fails a newcomer. It was replaced by a scan of the whole code.
- **Self-trust.** A device's own solo fixes counted as proof of its usual power, so one that was cut off under a
  repeater vouched for itself. Refusing all solo fixes until peers confirm is safe, but a device whose links are
  dead from the start would never fix. It now probes its listed neighbours by ranging and trusts itself while none
  answers. A fixed 32 probes then failed among 178 neighbours on a lossy link, so the number grows with the list.
- **Power as the median satellite.** Every test for a repeater used it. With half the sky blocked the median is
  noise: a device at 33 dB-Hz read 0.33, where its satellites read about 40. I first took those failures for a
  repeater that was on for a few blocks. The fifth highest satellite works, since a fix needs five.
- **Being picked up.** A device's own power collapses a second before its ranges show the move. Widening the bound
  at a loss of 3 dB took the good-fix rate of 20 devices from 99.78% to 98.45%; at 5 dB it is 99.72%.
- **Confirmation by peers.** A fix needed 4 σ of power, at the joint peaks, from the peers left after dropping the
  strongest fifth. But the peaks are picked from the sum of those same grids, so by my estimate pure noise earns
  about 3 σ. A cluster that had never locked followed a repeater 3 km away on that. It now needs 6 σ, which took
  the availability of 60 devices at 5 to 10 dB-Hz from 99.95% to 99.80%.

The sweep's table by kind of scenario also showed a loss that no violation would have: with half the sky blocked,
21 of 24 skies never gave a steady fix, because a first fix needed six satellites. Accepting five that each stand
8 σ over the noise raised availability there from 12.5% to 35.9%, with no violation in 173,000 such fixes.

## What cannot be closed

The envelope covers a device under a repeater as soon as ten sound neighbours are in reach. Its neighbour list is
up to 2 s late, and a very lossy link can hide them for longer. A device that has been under the repeater since it
started, and hears nobody, cannot tell this from being alone with a good signal. The truth still counts those
seconds as covered, except on a link that passes nothing at all.
