# A killed roll could be run again for only a minute

**Found by:** the tester `steward`, a model.

**How it showed:** Five minutes after its time, the same command was refused. One with a new time dropped the keys that the whole fleet used.

**Cause:** The check for a past time came before the check for a repeat.

**Fix:** A repeat is recognised first, and only by the very time of the last roll.

**Test:** `EndedKeys.AKilledRollCanBeRepeated…`.

**Cost:** None.
