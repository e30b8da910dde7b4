# A leap-second count over 127 refused the navigation file

**Found by:** the tester `porter`, a model, by reading.

**How it showed:** The manual says that a count of 37 or more is passed over. One of 128 or more refused the whole file.

**Cause:** The field was held to what GPS's message can carry, before the test that passes it over.

**Fix:** Any count that fits the field reaches that test.

**Test:** The count 9999 in the test of leap seconds in `tests/common/gnss/rinex_test.cpp`.

**Cost:** None.

**What failed:** Nothing was tried and dropped.
