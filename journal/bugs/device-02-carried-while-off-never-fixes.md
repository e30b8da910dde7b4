# A device that was carried while off or asleep never fixed again

**Found by:** the tester `device`, a model.

**How it showed:** After a flight, or a bus ride during a suspend, a lone daemon gave no fix in 95 s.

**Cause:** Both looked like leaps: a flight is faster than any ride, and the oscillator does not count a suspend. Only peers could end a
leap.

**Fix:** The assistance's clock and the signal's both add the lost time. A track that the assistance rules out makes no leap. Outside a
crowd every refusal ends after 20 s.

**Test:** `OwnSignalTest.ADeviceThatIsCarriedWhileItSleepsOrIsOffHasNotLeapt`, and the two tests after it.

**Cost:** A lone device under a real repeater gives fixes after 20 s, with a bound of 10 km and half the confidence.

**What failed:** Nothing was tried and dropped.
