# Several `canopy watch` on one pipe tore each other's lines

**Found by:** the tester `vetter`, a model.

**How it showed:** Two to six lines in a run of 50 s were no JSON. Each was cut at byte 4,096, and another's text followed.

**Cause:** A fix with three systems is longer than the buffer of the standard output, and so took two writes.

**Fix:** The output has no buffer, so each line is one write.

**Test:** `Watch.WritesALongLineAtOnce`, which fails without the fix.

**Cost:** None. Linux may still split a line of over 4,096 bytes when the pipe is full.
