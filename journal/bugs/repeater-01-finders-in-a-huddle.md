# Devices without a place trusted finders under a wide repeater

**Found by:** the developer `repeater`, a model, from an expected failure that no run had shown.

**How it showed:** Ten devices stood under one repeater, and seven lost all their samples. The other three stood within 60 m of one another. The seven took fixes from those three
that were 1,230 m off, with bounds of 150 to 280 m. Four of five seeds that put the finders so close broke bounds, up to 45 in 40 s.

**Cause:** A device without a place doubted its peers only once their places spoke for one antenna, which the places of a huddle never do.

**Fix:** While five may show nothing, such a device suspects its strong peers until their signals are proven to follow their ranges, if they are over a fifth of its neighbours.
Faint neighbours clear themselves by the power in their grids, so they need no fix first.

**Tests:** `WideRepeater.DevicesWithoutSignalDoNotTrustThreeFindersInAHuddle` broke 14 bounds before. `RepeaterWatch.FindersInAHuddle…` was the expected failure. All five seeds pass.

**Cost:** In runs of 60 s on three seeds, with a huddle at 30 to 35 dB-Hz beside a faint hall:

| The hall | Fixes with a bound under 250 m, before and after |
|---|---|
| 9 devices at 8 to 13 dB-Hz | 2,134 and 2,134 |
| 14 at 5 to 10 dB-Hz | 3,197 and 2,964 |
| 8 at 0 to 5 dB-Hz | 81 and 60. Of all fixes, 1,483 and 1,013 |

Neighbours that are wholly deaf, and have only such a huddle to pool with, got no fix, and [now have 10 km](track-17-no-fix-beside-a-huddle.md): `RepeaterWatch.OpenDeafDevices…`.

**Later:** Finders under 19 dB-Hz were still trusted, and one run with faded finders had six false claims of `wrong_peers`. Since [the test of one epoch](../position/repeater-test.md) no power clears a finder:
`OnLayout.FindersInAHuddle…`. The cost to deaf devices is now `OnLayout.OpenDeafDevices…`.

**What failed:**

- Waiting for the faint neighbours' fixes. The hall at 5 to 10 dB-Hz then never had one.
- Suspecting faint peers too. Sixteen sound devices at 10 to 15 dB-Hz beside six deaf ones then had no bound under 250 m in the whole of one run of two, and a crowd on a link of 60 kbit/s lost two fifths of such fixes.
- Suspecting every peer with a sharp place. That crowd lost a quarter of them, and fainter finders would still be trusted.
