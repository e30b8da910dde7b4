# A short ride left its devices at their old places

**Found by:** a tester, a model. Figures are from correlator outputs in virtual time.

**How it showed:** With ranging that reaches 40 m, six of 40 devices rode 50 m in half a second. Ten seconds later the claim `lever` was false on six seeds of eight, by up to 1.97 times. No bound broke.

**Cause:** A dump of one rider's layout showed it 51 m from the truth for 15 s, with its mean sky position within 9 m of the truth. Its [older ranges](../position/older-ranges.md), to partners that it had left,
held it at the old place. The guess was that its new ranges passed for blocked paths. Mostly they fitted: its new partners had few ties of their own, and the layout moved them by 20 to 70 m to suit.
So no test of residuals fired, and devices that never rode had false levers too. The only guard was that recent ranges must join a device to the rest, and these did.

**Fix:** A range that is over 8 s old counts only on evidence that neither end has ridden since. The evidence is a mean sky position within 30 m of the place, noise included, or recent ranges to every other device.

These figures are from `neighbourhood_bench hop --seeds 120` and `short_ranging --seeds 12`, with a first form of the rule:

| Older ranges are kept | False levers after a hop | Worst error over level | Median level in `short_ranging` |
|---|---|---|---|
| Always, as before | 17 | 2.08 | 137 m |
| Never | 0 | 0.51 | 157 m |
| While the sky confirms the place (chosen) | 0 | 0.49 | 137 m |
| The same, and only 3 s of them where the sky contradicts it | 0 | 0.51 | 137 m |

The last row lowers the 95th percentile of the error after a hop from 22.5 to 20 m, which did not earn one more rule. Dropping ranges when a sky position *steps* was not built: it does nothing for a device without a signal.
The sky alone cost small groups their older ranges in every tunnel, and took the availability just after one from over 40% to 34%. Hence the second kind of evidence.

**Result:** The eight seeds have no false claim, and their good fixes rose from 53.5 to 57.2%. `radios/short-ranging` went from 34.4 to 32.5% over four skies, together with the change for [storms](../position/steep-storms.md).

**Tests:** `regressions/rides/short_hop_keeps_its_old_place.toml`, `ShortRanging.RangesFromBeforeAShortRide…`, and the hunt's threat `hop`. The geometry's trials used to let a ride's reach excuse the lever for a whole run, and now do so for 10 s.

**Left:** A ride of under about 20 m can pass for the sky's noise, and a repeater's signal does not follow a ride.
