# A break between SigMF captures of 1970 was read through

**Found by:** the tester `edges`, a model. The fix of `files-11` caused it.

**How it showed:** Two captures were stamped 4 s apart in 1970, with 2 s of samples between them. `solve --time` read on in
silence.

**Cause:** An impossible time counted as absent, and an absent time as no break.

**Fix:** Breaks are judged by the captures' own clock, whatever its year. A stamp that is no time at all refuses a file whose
captures must be compared.

**Test:** `Describing.StopsAtABreakByAClockThatWasNeverSet`.

**Cost:** None.
