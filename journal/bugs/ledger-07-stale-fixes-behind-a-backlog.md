# After a restart behind a backlog, old fixes passed as timely

**Found by:** the tester `ledger`, a model.

**How it showed:** A driver buffered 2 s, and delivered at 1.01 times the rate. The library handed on 30 fixes up to 2 s after their windows.

**Cause:** The first frame of a run is taken for prompt, and the earlier deadline that would have exposed it ended with the process.

**Fix:** Two kinds of evidence. A run leaves its deadline in `deadline.txt`, with the boot's id, and the next takes it over unless the machine has slept. And while the origin keeps moving earlier by more than any oscillator gains, the count's interval reaches back by the longest backlog.

**Test:** `LiveDaemon.GivesNoFixFromSamplesThatWaitedThroughItsRestart` and `Keeping.SamplesThatWaitedThroughARestart…` for the first, and `LiveHosts.StateNoLateDeadlineBehindABacklogThatDrainsFromTheStart` for the second.

**Cost:** One small write every 30 s, without a sync. A first fix waits until about 3 s after a backlog has drained. What remains is a backlog that does not drain, before the first fix since a boot or a suspend: it is a delay that was stated too small.

**What failed:** The drain alone would miss a driver that delivers at exactly its rate, and the record alone a first start.
