# A navigation file that was cut inside a skipped record passed

**Found by:** the tester `files`, a model.

**How it showed:** Of 57 cuts of a real mixed file, 34 were accepted in silence, and each lost satellites.

**Cause:** The parser passed over every line that it did not know, and most of a mixed file is other systems' records.

**Fix:** A skipped record that ends a file must have as many lines as any record of its kind, and end with a whole field. A
skipped line with zero bytes, as a power cut leaves, is refused. A cut that falls exactly between two records, or between the
fields of a last line, cannot be told from a shorter file.

**Test:** `Rinex.ACutInsideARecordThatIsSkippedIsNamed`.

**Cost:** Skipped lines are looked at twice. Not measured.
