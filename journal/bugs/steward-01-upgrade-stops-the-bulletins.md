# The steps to upgrade left out the anchors

**Found by:** the tester `steward`, a model.

**How it showed:** An operator of ef1c6463 took every step, and `canopy bulletin sign` then refused the anchors.

**Cause:** That step and eight fixes stood in the changelog under the release before.

**Fix:** They stand under this release, with the order of the steps, and the limits of names and of `anchors_wrong`.

**Test:** None: only the changelog was wrong.

**Cost:** The step itself remains, since unreserved ids let a member pass for an anchor.
