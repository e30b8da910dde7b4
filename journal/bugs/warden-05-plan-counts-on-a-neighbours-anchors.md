# `canopy plan` counted on anchors that it told the operator to leave out

**Found by:** the tester `warden`, a model.

**How it showed:** A platform "needs 12 anchors, and then has 91.0%", and the concourse above it none. With just those, the platform had 85.6%.

**Cause:** Every run gave all venues the same number, and each venue's need was read from another run.

**Fix:** The advised numbers are run together, and the rates come from that run. While a venue falls short, the nearest one that has fewer than it was measured with gets more. That case is now told 12 and 12.

**Test:** `Plan.GivesTheRatesOfJustTheAnchors…`.

**Cost:** One more run of all skies if venues need different numbers, and one for each step.

**What failed:** Giving the platform more of its own. Even 256 on its rim fell short.
