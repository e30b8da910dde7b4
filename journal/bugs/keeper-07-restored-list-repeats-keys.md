# After a restore, a roll chose keys that a revoked device had

**Found by:** the tester `keeper`, a model.

**How it showed:** The repeated roll was generation 1 again, and the revoked device opened 32 multicasts a day after it.

**Cause:** Keys follow from a generation's number, which was counted from the list at hand.

**Fix:** The number is the GPS second of the command, and the command outlasts that second.

**Test:** `Keys.ARollFromARestoredListBringsNoEndedKeysBackAndRepeatsNone`.

**Cost:** `roll` takes up to a second longer, and generations have long numbers.

**Tried:** Nothing else was tried.

**Since then:** A roll draws its number at random, so no clock can repeat it. See [Key lists in one order](../system/key-lists-in-one-order.md).
