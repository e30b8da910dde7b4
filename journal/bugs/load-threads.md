# Needless threads

**Found by:** `strace -fc` on a daemon, and a run under `taskset`.

**How it showed:** A daemon started a thread every second to look at its keys, and five for each bulletin file. `canopy run` and `canopy pool` took one thread for each of the machine's processors, though they could use only a few.

**Fix:** Each of those files has one lasting thread. `--jobs` counts the processors that the command may use.

**Test:** `Worker.*`. The default of `--jobs` has none.
