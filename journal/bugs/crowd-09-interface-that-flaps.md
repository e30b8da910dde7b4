# An interface that was made anew twice within a second was lost for good

**Found by:** the tester `crowd`, a model.

**How it showed:** After four such changes 0.7 s apart, the device never pooled again.

**Cause:** The name of a new index was learnt only when that index was next used, a second later, and the kernel had forgotten it by then.

**Fix:** An index is noted with its name when it is first handed out.

**Test:** `LocalLink.AnInterfaceIsFollowedThoughItIsMadeAnewBetweenAnyTwoLooks`.

**Cost:** None.
