# Exports of `solve` held zero ranges and zero errors

**Found by:** the testers `files` and `clients`, both models. It is `clients/01` too.

**How it showed:** 302 of 302 pseudoranges were `0.000`, GST stated errors of 0.00 m, and every satellite was on the horizon.

**Cause:** `solve` wrote a smaller line of its own, and the reader took absent members as zero.

**Fix:** The solver fills a `hal::Output`, and the client's writer writes it. Its satellites are at the line's second, with the
clock taken out, as the daemon's are.

**Test:** `SnapshotCommands.ALineIsTrueOfTheSecondThatItNames` holds code phase and Doppler against the generator's truth.

**Cost:** Longer lines.
