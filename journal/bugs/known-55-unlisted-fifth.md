# A repeater's fifth device went unheard

**Found by:** a search over seeds, of which 3 in 250 failed.

**How it showed:** By beacons, the last of a repeater's five lost every datagram to one device for 5 s. That device left its bound by 1.7 times.

**Cause:** `Latecomers` allowed for unheard neighbours only after another had arrived. One can arrive alone, and even all five lose 4 s of datagrams with a chance of 4e-5.

**Fix:** By beacons, the test for a wide repeater always allows for five more (4552f8a1). `Latecomers` is gone. Its expected failure, `Latecomers.OpenOneWhoArrivesAlone…`, now runs on the census.

**Test:** `unheard/unlisted_fifth_breaks_a_bound` and `Unlisted.*`. `UnheardTwins.*` compares the inputs with a sound huddle's.

**Cost:** Every group must now prove its layout, and peers whose signals lie close together count as wrong on top of the fifth. A lone device or a tight group states 10 km. A list is not affected.

| Good fixes by beacons | Before | After |
|---|---|---|
| `life/station`, seed 12 | 82% | 82% |
| With 20 devices, from 20 to 38 s, seeds 21 and 22 | 94, 95% | 96, 29% |
| With 14 | 97, 91% | 36, 12% |
| `life/stragglers`, seed 11 | 66% | 1% |

The two middle rows also have other commits that came in between, which we did not measure apart. By 25cd1400, after further changes elsewhere, they were 99 and 90%, and 81 and 72%.

**What failed:** Allowing for only one leaves two unheard once in sixty times.

**Left to try:** A minority near an antenna is wrong by no more than its tolerance, but counts as wrong by any amount. Using that limit could give small platforms their good fixes back.
