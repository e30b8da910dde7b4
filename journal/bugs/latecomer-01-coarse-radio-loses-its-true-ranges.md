# A sound radio with coarse steps lost its true ranges

**Found by:** the tester `latecomer`, a model.

**How it showed:** A radio counted ticks of 3.747 m. Among six true anchors its device stated 10 km in all 25 fixes, where it had stated 45 m.

**Cause:** [The new guard against failure constants](pilot-03-failure-constant-counts-for-anchors.md) took a radio for fine if any distance was no multiple of 25 cm. It then doubted every value that two peers shared.

**Fix:** A radio counts as coarse once it has repeated three distances, each for one peer, and has given no peer two different ones within 25 cm.

**Test:** `FailureValue.ARadioMayCountTicks…`, and the tester's script.

**Cost:** Such a radio still loses shared values in its first round or two, and for longer if it has under three peers.

**What failed:** On paper, calling a radio fine only after two close distances of one peer would let every first failure pass again.
