# The library handed on a fix 1.7 s late after it had filled a gap

**Found by:** The tester `clients`, a model.

**How it showed:** An app resumed half an hour back, with a handler of 1 ms. It got 1,800 `missed`, and then a fix 1,737 ms after
its deadline.

**Cause:** `Sequencer::receive` was given the time once, before it ran the handler for the skipped epochs.

**Fix:** It takes a clock, and reads it just before the handler gets the output. `arrival_ns` gives that same instant.

**Test:** `Sequencer.FixThatGoesStaleWhileAGapIsFilledIsMissed`.

**Cost:** The last argument of `Sequencer::receive` changes type. The manual does not offer that class.
