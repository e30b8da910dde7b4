# Real station names were refused

**Found by:** the tester `inputs`, a model.

**How it showed:** Three stations with 20 to 27 Cyrillic, Thai or Georgian letters could not be signed.

**Cause:** A name had at most 48 bytes.

**Fix:** It may have the 255 that the format allows.

**Test:** `Bulletins.TakeLongNamesAndNameTheTermsThatAreLeftOut`.

**Cost:** Devices of earlier releases refuse venues with such a name.

**What failed:** Nothing.
