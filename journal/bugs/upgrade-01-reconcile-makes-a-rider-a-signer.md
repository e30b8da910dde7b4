# `reconcile` made a rider a signer of bulletins

**Found by:** the tester `upgrade`, a model.

**How it showed:** A thief's list, or a restored backup, gave a rider's id the role `bulletin`. After the manual's steps the true list had that role too, and a device that the thief never reached used the rider's bulletin.

**Cause:** A receiver has no entry among the roles, so any other role won the merge. Devices noticed only a role that vanished. An anchor's id could go to a rider in the same way, which was the last way left for the key commands to do that.

**Fix:** An id's key is the same in every list, so an id with two roles may have two holders. `reconcile` revokes it and says so. It also revokes a signer that only a replaced key has certified, and prints the roles of new ids. A device refuses any changed role within a term, and reports one under a new term.

**Test:** `Reconcile.RevokesAnIdThatHasHadTwoRoles` tries all 25 pairs. There are also `Reconcile.TakesNoSignerFromAThief`, and an invariant in the random histories.

**Cost:** Both holders need new ids. A thief can cause that, but could already revoke them.

**What failed:** Keeping the folder's role is right after a theft and wrong after a restore, where the folder is the one that made the mistake. The files are the same. Letting the lesser role win would give a signer's machine a receiver's keys.
