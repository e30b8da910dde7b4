# Repeated small losses of samples seemed to give more and more `finding_time`

**Found by** a tester, a model, as a lead without a reproducer.

**What was tried.** A simulated lone daemon lost 3 to 19 ms every 3 to 10 s, on 50 seeds. It had 57.3 fixes in the first 75 s, and 56.5 in the next. Four real daemons pooled with GPS alone
while one lost 8 ms every 6 s for 95 s. That one had a single gap, of 8 s, after its fourth loss. So nothing grows in this release. The earlier one was not measured.

**What does happen.** With pilots a loss costs about one fix. With GPS alone, losses of 10 to 19 ms every 4 s cost half to two thirds of the fixes, in runs of up to 14 s, which can look like growth.
The likely cause was read from the code, and not traced. Each such loss is paid for twice. Words fail their parity at once, which puts the time in doubt. The count's origin moves 2 to 4 s later, which the
assistance shows as a step, and that clears the subframe's tally again. A subframe comes only every 6 s.

**Not mended.** The second step cannot be dropped, since a loss that the signal has not shown looks the same.

**Test.** `LiveHosts.LoseNoMoreFixesAsSmallLossesGoOn`.

`LiveHostWithGpsAlone.OpenKeepsItsTimeThroughSmallLosses` is the expected failure. Its 15 losses of 18 ms cost 22 s of `finding_time`. With pilots, ten such losses cost 4 s.
