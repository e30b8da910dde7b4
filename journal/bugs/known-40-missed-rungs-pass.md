# A missed rung of wrong peers passed every single run

**Found by:** a model that read the checker.

**How it showed:** By reading. A fix that missed `wrong_peers_rung` passed if it claimed a higher count, however small a risk it had stated. Its `lever` then went unchecked, since only the first rung's was claimed.

**Cause:** A rung may be missed by design, so only sweeps judged the misses.

**Fix:** A fix claims the lever of every rung. A run fails if its misses are over 10,000 times the sum of their stated risks, which by Markov's bound happens to at most one sound run in 10,000.

**Test:** `Claims.ARungThatIsMissedFarMoreOften…`.

**Cost:** Longer audit files.

**What failed:** Failing every miss was rejected on paper. The bound covers the higher rungs, and sound runs miss the lower ones as often as they state.
