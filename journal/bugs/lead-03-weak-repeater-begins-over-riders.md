# False claims as a weak repeater begins over riders

**Found by:** a model, in 2 of 300 random virtual scenarios.

**How it showed:** Ten devices with GPS alone rode at 6 m/s, and a repeater that added no power began 50 m away. For one epoch, six claimed at most one wrong peer and had nine. In the other scenario, one fix of seven riders allowed for five and had six. No bound broke.

**Cause:** The watch kept an exclusion until it saw a change, and this repeater showed too little of one. That was read from the rules, and not traced.

**Fix:** [The test of one epoch](../position/repeater-test.md) keeps no exclusion.

**Test:** `shared_repeaters/weak_repeater_begins_over_riders`, which was an expected failure with 12 false claims.

**Cost:** See that entry.
