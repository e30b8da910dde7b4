# A new operator's key on a restored list brought ended keys back, and dropped members

**Found by:** the tester `caretaker`, a model, as its finds 02 and 03.

**How it showed:** The operator restored an old backup and ran `roll --operator-key`. If the backup lacked a roll, members went back to the ended generation for a
day, and a revoked device read their multicasts. If it lacked a certified id, they dropped that device and said nothing.

**Cause:** A list was held only against the record of its signer. That was the new key, of which the record knew nothing.

**Fix:** The roll is also taken from the record of the list's first key. Missing ids are named, and heard until the roll (`keys-01`).

**Test:** `Keys.ANewOperatorsKeyOnARestoredListBringsNoEndedKeysBack` and `…DropsNoCertifiedDevice`. They failed before the fix, and pass with it.

**What failed:** Refusing the list for its missing ids let a thief keep the new key out (`keys-01`).

**A restart before the roll** left a device only what the restored list held, so it lost peers. The daemon now keeps its last ordinary list as `members.earlier`, and takes from it the
generation that the record says is in force. `Keys.ARestartOnARestoredListKeepsThePeersUntilItsRoll` failed before that, and `Keys.AnEarlierListFromARestoredDataFolder…` guards against an old copy. It costs
a second copy of the list on each device: 3.4 MB for 40,000 ids, and twice that around a roll.

**What is left:** If the backup lacks the operator's key that is in force, the new key file lacks the device's secret under it (`Keys.OpenARestartOnARestoredList…`). The earlier list is then of no use.
Storing that secret was rejected, since every backup of a data folder would hold it. The copy also lacks a generation that only a restored list has brought, which matters after a second restore.

**Since then:** Terms in the key file order the keys in place of dates, and `canopy keys reconcile` mends a backup. See [Key lists in one order](../system/key-lists-in-one-order.md).
