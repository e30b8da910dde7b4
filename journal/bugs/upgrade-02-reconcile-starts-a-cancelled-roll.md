# `reconcile` started a cancelled roll

**Found by:** the tester `upgrade`, a model.

**How it showed:** The backup held a pending roll, which the next command had replaced. Reconciling after its time put it in force, and each device that got the list lost its peers.

**Cause:** The folder's generation won whenever the folder knew the devices' one, although the devices' list knew the folder's too.

**Fix:** A list whose last generation another list knows has no say. Where two have forked and each has left the other's generation, the devices' stands.

**Test:** `Reconcile.StartsNoCancelledRollAndPutsOffNoKeysEnd`.

**Cost:** None found.

**What failed:** Nothing. The random histories had missed it because they checked the last generation, and not the one in force.
