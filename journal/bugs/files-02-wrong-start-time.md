# `pool` kept a wrong start time

**Found by:** the tester `files`, a model.

**How it showed:** A recording that was stated 6 s late stayed there. Its 51 fixes named the wrong epochs, and 202 fixes of its
peers named its grids.

**Cause:** The trial's link follows the stated starts, so peers seemed to confirm a wrong one before the device had found its own
time.

**Fix:** The pass that plays each recording alone also finds its start, and the pooled pass begins from that. A receiver that
cannot find the time alone is named, and still relies on its stated start.

**Test:** `Pooling.EachStartIsFoundAloneBeforePeersCanConfirmAWrongOne`.

**Cost:** That pass; see `files-01`.
