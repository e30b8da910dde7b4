# A WAV file whose length disagreed with its header lost seconds in silence

**Found by:** the tester `files`, a model.

**How it showed:** A file that was cut in half gave no message. One with a stale header was read only as far as that said.

**Cause:** The reader chose one of the two lengths and had no way to warn.

**Fix:** A cut file is named, RF64 too. The samples end before the file only if the header accounts for the rest, or the rest is
no longer than a header. Otherwise all is read, with a message.

**Test:** `Describing.NamesAWavFileWhoseLengthDisagreesWithItsHeader`.

**Cost:** None.
