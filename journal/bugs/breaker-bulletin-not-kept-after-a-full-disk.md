# A bulletin that came while the disk was full was never kept

**Found by:** an independent tester, with five live daemons on the sample config, one of whose data folders filled up for 12 s.

**How it showed:** With room again, the folder still had the earlier bulletin. The newer one's heads were on another disk, so after a restart the device would have refused its own copy, and had no ephemerides until it met a peer.
In the same run, every daemon that lived on bulletins said that its absent `navigation.rnx` "holds no sound ephemeris".

**Cause:** A failed write was reported and forgotten. A navigation file that had never been read was still checked for coverage.

**Fix:** A failed write is tried again every 5 s, and reported once. A file that has never been read gets only its first complaint.

**Test:** `Bulletins.OneThatCouldNotBeWrittenIsKeptLater`.
