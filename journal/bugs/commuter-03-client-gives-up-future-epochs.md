# After a long suspend, clients gave up epochs that had not begun

**Found by:** the tester `commuter`, a model.

**How it showed:** After 8 h asleep, lines stated deadlines 2.9 s too early with no doubt, and `canopy watch` dropped three timely fixes.

**Cause:** A deadline that was counted on through a suspend kept only the early end of its interval.

**Fix:** It keeps both ends, and no line goes out while they are over 0.75 s apart.

**Test:** `Keeping.ADeadlineThatIsCountedOnThroughANight…`.

**Cost:** After about 2 h asleep or more, the port has no lines until the signal has shown the time.
