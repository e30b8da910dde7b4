# After a long suspend, a live daemon was silent for up to 24 s

**Found by** the tester `edges`, a model.

**How it showed.** After a suspend of 30 or 600 s, a strong device had its first fix after 15 and 24 s. A cold start takes 4 s.

**Cause.** The samples' count stands still during a suspend. The device went on searching around its old reference, whose time was wrong by the length of the sleep,
until it gave that reference up after 20 quiet epochs.

**Fix.** Until the time is known again, cold rounds around the reference add the sleep to its time, and the searches that need the old code phases do not run.
The reference itself stays, since a recording goes on where it stopped.

**Test.** `RoundPlanner.AfterASuspendSearchesAtTheTimeOfTheWake`. A real daemon with shifted clocks now has its first fix 6 to 7 s after a sleep of 2.4, 12, 30 or 600 s,
where it took 6, 8, 15 and 24 s. No real suspend was tried.

**Cost.** None found.
