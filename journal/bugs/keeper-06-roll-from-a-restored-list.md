# A roll from a restored list brought retired keys back

**Found by:** the tester `keeper`, a model.

**How it showed:** Devices went back to generation 0 for a day, and a revoked device opened 47 multicasts.

**Cause:** The record compared only a list's last generation, and the one in use is its first.

**Fix:** A roll's number is the time of its command. If that is after the start of a generation which the list lacks, the list's
first generation has ended for good. The device takes the list without it, and goes on with the keys that it has.

**Test:** `Keys.ARollFromARestoredListBringsNoEndedKeysBackAndRepeatsNone`.

**Cost:** A device that missed the postponement of a roll looks the same. It has only the roll's keys until that starts.

**Tried:** Refusing such a list would keep that device out even after the roll. Refusing an equal revision misses a fork that is
two commands long.
