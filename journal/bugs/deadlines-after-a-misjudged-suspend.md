# After a suspend that the machine measured wrongly, stated deadlines were false and a timely fix was dropped

**Found by:** a model that ran the load script of the tester `commuter`, also a model.

**How it showed:** Under repeated suspends, 15 of 666 lines stated a doubt that ended before their true deadlines, and the client dropped 2 of 518 timely fixes.

**Cause:** Repetition only added up the errors. Some machines count a sleep in whole seconds, and three parts took that count for exact.

1. The keeper cut the device's new interval off at the end of the old one, counted on through the sleep.
2. It placed the epoch that was slept through by that count alone.
3. The client counted on from its last line, and gave up epochs early, even before they had begun.

**Fix:** Where an error of a second for each suspend explains why the two intervals differ, the line states both. A line from across a suspend goes out only if a client would wait out its doubt; the next line fills the gap.
The library waits longer by what its clock may have overcounted, up to 5 s, until the daemon has stated a deadline again.

**Test:** `LiveHosts.StateTrueDeadlinesThroughRepeatedSuspends` failed on seven of eight seeds, and now passes on 24. No real suspend was tried.

**Cost:** Between a wake and the daemon's next line, the library's own `missed` lines come up to a second late for each suspend. The one that takes back a fix does not.

**Not changed:** The NMEA port does not wait longer, since its readers set their clocks by its sentences. It can lose the first fix after such a suspend.
