# Listed guests tripled a receiver's CPU

**Found by:** the tester `upgrade`, a model.

**How it showed:** With 160,000 guests in the list, the device's thread took 26 ms a second for 9.

**Cause:** The record is copied and compared every 2 s, and had a node of a map for each guest.

**Fix:** It keeps roles as runs of ids.

**Test:** `Roles.TakeOneEntryOfARecordForEachRunOfIds`.

**Cost:** None.

**What failed:** Nothing.
