# A list that no key of the network had signed silenced a roof for good

**Found by:** the tester `bailiff`, a model.

**How it showed:** Anyone could make a list that calls the network's key lost, with `reconcile --trust`. A roof took it and stopped signing. It then refused the operator's list, also after a restart.

**Cause:** A lost generation has no signature, and the roof asked for none. It took the order of operators' keys from that list's terms. That memory came with [an earlier fix](clerk-02-restarted-roof-takes-an-old-list.md).

**Fix:** A roof takes only a list that a key of its key file has signed, and orders keys by that file. `canopy bulletin sign` fails beside such a list too.

**Test:** `SurveyedDaemon.TakesNoListThatNoneOfItsKeysHasSigned`.

**Cost:** After the operator has really lost its key, a roof refuses the new list until it has its new key file, as a device does. It reports `members_old`, and goes on under its old list, even past that list's end.

**What failed:** The first version asked for a signature only once the roof had a list to compare with, so a first start could still be misled.
The tester `scout`, a model, found that the second refused the list in force once a recovery's key file had come, since that file cannot name the lost key. A restarted roof then exited.
A list with the generations of the roof's own copy now stays good (`SurveyedDaemon.KeepsItsListIf…`).
