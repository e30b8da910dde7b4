# A roll with a date in the past dropped the keys in use

**Found by:** the tester `operator`, a model.

**How it showed:** A mistyped year was accepted. The corrected list then lacked generation 0, and split the network.

**Cause:** Any generation whose time had passed was taken for the one in use.

**Fix:** A time that passed more than a minute ago is refused. A later one that has passed means now.

**Test:** `Keys.BadRequestsAreRefusedAndChangeNothing`, and `Revocation.IsFinalInAnyHistory`, which plays seeded random sequences
of commands, late files, restarts and restored backups.

**Cost:** Daemons that play old recordings cannot be given a roll in the recordings' time from the command line.

**Tried:** Letting the second command replace a past roll was dropped: the tool cannot know whether that list has gone out.
