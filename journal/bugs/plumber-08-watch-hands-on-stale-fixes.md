# `canopy watch` filled a stalled reader's pipe with fixes

**Found by:** The tester `plumber`, a model.

**How it showed:** A program on the pipe of `canopy watch` stalled for 20 s. It then read nine fixes, 11 to 19 s old and up to 364 m from the
device, with no deadline to judge them by.

**Cause:** The command itself kept up with the daemon, wrote until its pipe was full, and left out the deadlines.

**Fix:** Each fix keeps its three `due_` members. After two fixes, the command writes `missed` in place of any more until its pipe or socket
is empty. Every epoch still has a line.

**Tests:** `Watch.AStalledPipeHoldsTwoFixesWithTheirDeadlines` and `Watch.AStalledSocketHoldsTwoFixesWithTheirDeadlines`.

**Cost:** A logger that stalls on the pipe loses fixes. A file loses none. The command cannot see a backlog behind another program, as in
`canopy watch | tee log | app`, so only the deadlines help there.
