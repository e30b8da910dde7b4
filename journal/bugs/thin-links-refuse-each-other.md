# Two thin links stayed apart for 30 s after their budgets came back

**Found by:** tracing `RandomFaults.ALackOfCpu…`, which failed after any change that redrew its noise.

**How it showed:** Half of twelve devices had 30 kbit/s from 16 to 29 s. Three to five pairs then did not pool until 46 to 56 s. The test passed only if the last pair met by 57 s.

**Cause:** A device that is refused a link does not ask again for 30 s, since the other will ask when it has room. Two devices that are short of places refuse each other, so both wait.

**Fix:** A device whose places have doubled forgets the refusals that it has had. Its probes are rationed as before. In that run every device now has all its peers by 32 s.

**Test:** `RandomFaults.ALackOfCpu…`, unchanged. Two devices lack a peer without the fix.
