# Joined navigation files were refused

**Found by:** the tester `files`, a model.

**How it showed:** `cat` of two sound files was refused if the second had a BOM, or the first lacked its last line end. A joined
RINEX 2 file of GLONASS refused the whole.

**Cause:** The second header was known only by a label in column 61 of a line of its own.

**Fix:** A line that has the version's label further right is split 60 columns before it, and any line may start with a BOM. A
RINEX 2 file of another system is skipped.

**Test:** `RinexVersion.JoinedFilesMayHaveBomsAndLackTheirLastLineEnds`, and `Rinex.SkipsAJoinedFileOfAnotherSystem`.

**Cost:** None.
