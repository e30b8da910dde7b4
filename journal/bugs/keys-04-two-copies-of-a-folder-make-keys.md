# Keys from two copies of a folder had no order, or the wrong one

**Found by:** the authors of the terms, models, who listed it as a known issue.

**How it showed:** Devices refused a new operator's key from a backup that lacked the last one, and went on obeying that one. And a given-up folder that had made two keys outranked a true one that had made one.

**Cause:** A term was a count, so it said nothing across copies. The twin was only the same because the key file had no date.

**Fix:** A new key's term is the GPS second at which it is made, or one more than any known term if that is higher. A wrong clock therefore cannot reverse two keys of one folder, which is why dates had been given up. A thief still writes no key file. No format changed.

Devices now take more lists of unreconciled backups. The record therefore keeps the generations that earlier terms had left behind, and a device never returns to one.

**Test:** `Keys.ANewOperatorsKeyReplacesOneThatTheBackupLacksWithoutReconciling`, which was an expected failure, and `Keys.TheKeyFileOfAGivenUpFolderIsRefused…`. The former twin still passes.

**Cost:** Terms are long numbers. It still takes `reconcile` if the clock has also gone back to before the lost key was made (`Keys.OpenANewOperatorsKey…`).

**What failed:** Without the generations left behind, 4 of 20 sets of 16 random histories brought ended keys back, each after a second restore. Another history found a key that outranked the devices' by its term, while their key file named it as an earlier one. `reconcile` replaces such a key. One of 120 histories across the upgrade from b367a66 found generation 0 taken for left behind, since that release's record has only a pending roll (`KeyUpgrade.AnOldRecordWithAPendingRollHasNot…`).

Believing the key file that came last was [built and undone](../leads-on-keys-and-files.md#other-cures-that-were-built-and-undone).
