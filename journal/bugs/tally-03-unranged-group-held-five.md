# Four neighbours beyond ranging's reach gave a crowd 13 km

**Found by:** the tester `tally`, a model.

**How it showed:** Twelve strong devices stood in one shop, and four in another 80 m away, with ranging of 40 m. Most bounds were 13 km.

**Cause:** Chains of ranges were followed only among devices that ranges join to this one. The four could thus all stand apart, and with one more they made a wide repeater's five.

**Fix:** Chains cover every reported range, and hold together two devices that the layout lacks.

**Test:** `FiveApart.AGroupBeyondTheOwnRanges…` and `WideRepeater.TwoHuddles…`. Twelve beside five went from no good fix to 69% and 68% of all seconds, on two seeds.

**Cost:** None was seen. Like all chains, these take their reporters' word.

**Undone:** This fix [broke bounds](assessor-01-stale-chain-hides-a-repeater.md), so the bug is open again, as `WideRepeater.OpenTwoHuddles…`.
