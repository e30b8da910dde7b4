# A precise radio that rounds to 0.1 m lost its true ranges

**Found by:** the tester `vetter`, a model.

**How it showed:** A bound among anchors went from 44 to 135 m, and guests had 16 good fixes in place of 136.

**Cause:** [A new guard against failure constants](failure-constant-with-a-fraction.md) left out a peer's only distance when it came again, once the radio had given any peer two within 25 cm. A radio whose noise is under its step does both.

**Fix:** The guard was undone.

**Test:** `FailureValue.APreciseRadioMayRepeatItself`.

**Cost:** A constant with a fraction passes again, as it did before.

**What failed:** A finer threshold only moves the fault to radios with finer steps.
