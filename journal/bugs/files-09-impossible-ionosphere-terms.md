# Ionosphere terms that no satellite can send were used

**Found by:** the tester `files`, a model.

**How it showed:** With one wrong digit in the header, 10 of 12 fixes of `pool` and 7 of 15 of `solve` were outside their bounds.

**Cause:** The parser took any finite number, and the bound allows for only a share of the modelled delay.

**Fix:** `can_be_sent` holds each term to the range of its field in GPS's message. The parser names and passes over a set that
fails, so that an earlier sound set stays. `vetted` drops one that a driver gives.

**Test:** `RinexVersion.IonosphereTermsThatCannotBeSentAreNotUsed`.

**Cost:** None.

**What failed:** A limit on the delay that the terms give was considered, and not built: real sets give large delays near the
poles. Terms that are wrong but within range still pass; the tester's worst of 48 came to 0.99 of the bound.
