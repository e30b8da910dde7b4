# A damaged header renamed a log's grids and failed sound replays

**Found by:** the tester `operator`, a model.

**How it showed:** After one flipped bit, `canopy log` printed grids of device 0, and `replay` accused another device of reusing
an id.

**Cause:** Only the header holds the id, and a log without one was taken for every device's.

**Fix:** A new segment ends with a copy of its header, which older readers take too. A log that has lost every header
stands for a sender only if no log that names the sender holds the grid. `canopy log` prints `?` for the id
and says that it is lost.

**Test:** `Damage.HeaderDestroyed` and `ReplayByHand.ALogThatHasLostItsIdStandsOnlyForItsOwnDevice`.

**Cost:** 20 bytes of each segment. With two such logs among `--logs`, a replay still fails, but names that cause.

**Tried:** Printing `?` alone was honest, but the grids still lost their ids to one flipped bit.
