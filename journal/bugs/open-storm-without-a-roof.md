# A storm that looks calm, in a network without a roof (open, and its fix is owed)

**Found by:** [earlier tests of storms](storm-behind-a-reflection.md), and again by the tester `auditor`, a model.

**How it showed:** `open/storm_that_looks_calm` breaks bounds and sound bounds for as long as the storm lasts.

**Cause:** The storm's hypothesis holds 3.7 m a degree unless the ranges show more, and the envelope has 7.1.

**Fix:** Always assume what a device [assumes without its roof's statement](auditor-07-storm-without-a-statement.md). That is one line, in commit f5634b24, which the next commit reverts.
With it the open scenario has no violation in 96 fixes, and its worst error is 0.65 of its bound.

**Test:** `open/storm_that_looks_calm`.

**Cost:** `life/station` keeps 99.7% good fixes over six skies, so the exception for a sound station does not apply. Its median bounds grow from 42 and 135 m to 54 and 215 m.
`concrete` fell from 40 to under 1% over three skies with a milder version, and GPS alone loses most of its good fixes.

**What failed:** There was no time to replace and review the tests that state today's widths. Of the 332 device and positioning tests, these went red, and the sweep's tests were not run:

- `LossyLink.LeavesAStandingCrowdItsGoodFixes`
- `SoundBound.StaysNarrowInASmallGroupWhoseCrowdHasGone`
- `WithoutGps.LoneDevicesHaveOrdinaryBoundsAtTheDaemonsDefaults`
- `WithoutGps.GalileoSeesAHiddenStepOfOnePeriod`
- `Open.ACrowdOnASlowLinkKeepsItsGoodFixesWhenAFewAreCutOff`
- `Open.FiveRidersWhoseListsMayLagHaveMostlyGoodFixes`
