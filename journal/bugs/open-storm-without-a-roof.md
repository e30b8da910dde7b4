# A storm that looks calm, in a network without a roof

**Found by:** [earlier tests of storms](storm-behind-a-reflection.md), and again by the tester `auditor`, a model.

**How it showed:** `storm_that_looks_calm` broke bounds and sound bounds for as long as the storm lasted. A daemon that restarted beside a damaged member list forgot that its network had a roof, and had the same bounds.

**Cause:** The storm's hypothesis held 3.7 m a degree unless the ranges showed more or the member list named a roof. The envelope has 7.1.

**Fix:** Every bound assumes what a device [assumed without its roof's statement](auditor-07-storm-without-a-statement.md). The rule is in the hypothesis itself, so it also serves `canopy solve` and `canopy pool`, and no bound depends on the member list.
The sweep and the hunt now draw the steepest storms in every network.

**Test:** `regressions/signal/storm_that_looks_calm` has no violation in 96 fixes, and its worst error is 0.65 of its bound. `StormTwin` shows that a calm sky 68 m away gives the same inputs, so the cost cannot be avoided there.

**Cost:** `life/station` keeps 99.7% good fixes over six skies. Its median bounds grow from 42 and 135 m to 54 and 215 m.
`concrete` fell from 40 to under 1% over three skies with a milder version, and GPS alone loses most of its good fixes. These tests keep their first limits as expected failures:

| Test | Limit | Now |
|---|---|---|
| `LossyLink.LeavesAStandingCrowdItsGoodFixes` | 88% | 78% |
| `SoundBound.StaysNarrowInASmallGroupWhoseCrowdHasGone` | 53% | 43% |
| `WithoutGps.LoneDevicesHaveOrdinaryBoundsAtTheDaemonsDefaults`, with Galileo | 95% | 50% |
| `WithoutGps.GalileoSeesAHiddenStepOfOnePeriod` | 95% | 83% |
| `Open.ACrowdOnASlowLinkKeepsItsGoodFixesWhenAFewAreCutOff` | 15% | 9% |
| `Open.FiveRidersWhoseListsMayLagHaveMostlyGoodFixes` | 50% | 9% |
| `VenueNoise.AMinuteOfResidualsCountsAsOneEpochMore` | A level 10% narrower | 3% |

**What failed:** Commit 468a019a had the rule in the device's memory of storms, which `canopy solve` and `canopy pool` lack. It was reverted for want of time to review those tests.
