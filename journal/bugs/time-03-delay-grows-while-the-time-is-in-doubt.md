# A delay that grew while the time was in doubt gave a late deadline

**Found by** the test `LiveCluster`, when twelve copies of it ran on two cores.

**How it showed.** Radios overflowed every two seconds, and their queues swung by half a second. In three of twelve runs a daemon at default settings, with a right wall clock,
stated a deadline 21 to 119 ms after the true one, among epochs without a fix.

**Cause.** Without `--sample-delay-s`, the delay is the wall clock's time less the signal's, and it was measured only while the time was known. A device that found the signal
again behind a longer queue, with the next loss already open, had a range for the time but did not know it. Its deadline followed the later samples and kept the old delay.
This was read from the code and shown on the deadline's guard alone. The failing runs were not traced.

**Fix.** While the time is in doubt, the delay is raised to whatever keeps the deadline within the wall clock's limit.

**Test.** `DeafDevice.AllowsForADelayThatGrowsWhileItsTimeIsInDoubt`, whose deadline was 47 ms late.

**Cost.** None on a known time. Not measured otherwise.

**Since [one keeper of time](../system/one-keeper-of-time.md):** The delay is now stated and never measured. `LiveHosts.StateNoLateDeadlineWhileTheSamplesGrowLaterThanWasStated` replaces the test.
