# A command exited with 0 when a full disk had cut its output

**Found by:** the tester `upkeep`, a model.

**How it showed:** `canopy log` and `canopy check` lost their last 4 KiB without a word.

**Cause:** Standard output was flushed only at exit, where a failure is not seen.

**Fix:** `canopy` flushes and tests it before it returns, and exits with 3.

**Test:** `Damage.OutputThatAFullDiskCutsIsAFailure`.

**Cost:** None.

**Tried:** Nothing else was tried.
