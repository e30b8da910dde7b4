# A false lever in a sparse, new layout

**Found by:** `repeater_over_part_of_a_lossy_crowd_other_seed` of the regressions, which is also the test.

**How it showed:** At 4 s, long before the repeater, a lever was off by 143.5 m where 139.5 m was claimed. No bound broke.

**Cause:** The link loses 58% of its messages, so the device knew the ranges of only 50 pairs among 22 devices. Their places are 41 unknowns, and four devices had
been given a bias and a drift, which are 12 more. The layout was wrong in many places at once and still fitted. The device had no sky position to contradict its place.
The searches for other minima move one device or fold one group, and found nothing. The one rebuilt layout fitted worse.

**Fix:** While `n` devices have under `3n − 6` pairs and the own place is new or has just jumped, the layout does not bound the lever. Reach or the sky does.

**Measured:** The scenario's first 9 s without its events, on seeds 2090 to 2107. These are the claims that the layout bounded before the fix:

| Pairs | Own place | Claims | Worst errors over the claim |
|---|---|---|---|
| under `3n − 6` | new | 46 | 1.03, 0.51, 0.45 |
| under `3n − 6` | kept | 45 | 0.29, 0.23, 0.05 |
| more | new | 40 | 0.17, 0.16, 0.13 |
| more | kept | 957 | 0.11, 0.09, 0.08 |

The fix moves the first row to the term by reach, and leaves the other rows as they were. The false claim goes from 1.03 to 0.47, and the worst of all is 0.89, by reach, as before.

**Limit:** This is a test on evidence, and no proof. A wrong sparse layout can last a second epoch: one in the second row was off by 73 m, within its claim.
