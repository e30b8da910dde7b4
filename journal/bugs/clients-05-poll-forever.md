# `Client::poll(-1)` never connected

**Found by:** The tester `clients`, a model.

**How it showed:** The manual's example with a timeout of -1 got no output and no error.

**Cause:** The wait was the lesser of the timeout and the time to the next task, and -1 is less than any.

**Fix:** A negative timeout is no limit.

**Test:** `Socket.PollWithNoTimeoutConnectsAndKeepsDeadlines`.

**Cost:** None.
