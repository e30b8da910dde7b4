# A storm that looks calm, in a network without a roof

**Found by:** [earlier tests of storms](storm-behind-a-reflection.md), and again by the tester `auditor`, a model.

**How it showed:** `storm_that_looks_calm` broke bounds and sound bounds for as long as the storm lasted. A daemon that restarted beside a damaged member list forgot that its network had a roof, and had the same bounds.

**Cause:** The storm's hypothesis held 3.7 m a degree unless the ranges showed more or the member list named a roof. The envelope has 7.1.

**Fix:** Every bound assumes what a device [assumed without its roof's statement](auditor-07-storm-without-a-statement.md). The rule is in the hypothesis itself, so it also serves `canopy solve` and `canopy pool`, and no bound depends on the member list.
The sweep and the hunt now draw the steepest storms in every network.

**Test:** `regressions/signal/storm_that_looks_calm` has no violation in 96 fixes, and its worst error is 0.65 of its bound. `StormTwin` shows that a calm sky 68 m away gives the same inputs, so the cost cannot be avoided there.

**Cost:** `life/station` keeps 99.7% good fixes over six skies. Its median bounds grow from 42 and 135 m to 54 and 215 m.
`concrete` fell from 40 to under 1% over three skies with a milder version, and GPS alone loses most of its good fixes. These tests failed, and those that still do keep their limits as expected failures:

| Test | Limit | With half the bend | Now |
|---|---|---|---|
| `LossyLink.LeavesAStandingCrowdItsGoodFixes` | 88% | 78% | Passes |
| `SoundBound.StaysNarrowInASmallGroupWhoseCrowdHasGone` | 53% | 43% | Passes |
| `WithoutGps.LoneDevicesHaveOrdinaryBoundsAtTheDaemonsDefaults`, with Galileo | 95% | 50% | 50% |
| `WithoutGps.GalileoSeesAHiddenStepOfOnePeriod` | 95% | 83% | 83% |
| `Open.ACrowdOnASlowLinkKeepsItsGoodFixesWhenAFewAreCutOff` | 15% | 9% | Passes |
| `Open.FiveRidersWhoseListsMayLagHaveMostlyGoodFixes` | 50% | 9% | 23% |
| `VenueNoise.AMinuteOfResidualsCountsAsOneEpochMore` | A level 10% narrower | 3% | Passes |

**What failed:** Commit 468a019a had the rule in the device's memory of storms, which `canopy solve` and `canopy pool` lack. It was reverted for want of time to review those tests.

## What was won back

Most of the cost is the allowance for a storm's bend, and not for its slope. Several systems have enough low satellites to show a bend.
The hypothesis may fail in 20 storms of 100,000. These are broken bounds in so many of `storm_bench`'s steepest storms, over five kinds of sky with three systems and three with GPS alone:

| Share of the bend | Deviation of the level, m | Three systems | GPS | GPS, in its worst kind of sky |
|---|---|---|---|---|
| None | 27 | 28 | 15 | 42 |
| A fifth | 20 | 1 | 7 | 13 |
| A fifth | 27 | 0 | 6 | 13 |

Several systems therefore allow for a fifth. One system keeps a half, since a fifth leaves it little to spare, and passed the limit in one sky without reflections.
On skies 201 to 203, from 24 to 36 s, `five-riders` rose from 17 to 41% good fixes. `concrete` rose from none to 5%, and its median bound fell from 140 to 98 m.
Lesser slopes fail: with 1.5 m a degree and no bend, up to 275 storms of 100,000 broke a bound.
