# After a stall at the start, clients gave up epochs that were yet to come

**Found by:** the tester `ledger`, a model.

**How it showed:** With a silent gap of 25 s before the first output, clients wrote `missed` for the next 24 s at once, and dropped 75 of 111 timely fixes.

**Cause:** The first line's deadline was true but vague: 25 s early, with 25 s of doubt. A client counts on from the early end, and waits out only 0.5 s.

**Fix:** The keeper of time lets no line out until one deadline is placed to 0.75 s, which is what a client waits out plus the time from a window's end to its deadline. Later deadlines are counted on from that one. The status gives the reason meanwhile. A stricter checker then showed a sibling: after a leap of the oscillator by 2 s, a vague line made clients write `missed` 1.25 s early. So a vague deadline that falls over 0.25 s before the last one, counted on, is withheld too.

**Test:** `OwnLines.NoneComesBeforeItsEpochHasEndedAfterAStallAtTheStart` and `Keeping.AFirstDeadlineThatALossLeavesVague…`.

**Cost:** A raw reader gets no `missed` lines before that first one.

**What failed:** A rule in the client was drafted first. It would have left programs that were built with the last release, and readers of the port, as they were.
