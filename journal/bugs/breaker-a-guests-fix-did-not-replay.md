# A guest's fix did not always replay

**Found by:** an independent tester, who replayed a fix of a hand-started `canopyd --guest`.

**How it showed:** `canopy replay` said "not reproduced". Its fix had a velocity, and the guest's had none. Positions and bounds were the same.

**Cause:** A guest states no velocity. The flag for that was added to the fix's `Setting`, but not to the record of its alignment, and no test replayed a guest.

**Fix:** The record holds the flag. To look for others of the kind, ten fixes of each of about a hundred random scenarios with optional equipment were replayed. The only other differences were in runs with forgers, whose logs do not hold what they sent.

**Test:** `Guest.ItsFixesReplayFromItsHostsLogs`.
