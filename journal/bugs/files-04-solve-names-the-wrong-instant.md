# `solve`'s lines were outside their bounds at the second that they named

**Found by:** the testers `files` and `clients`, both models. It is `clients/07` too.

**How it showed:** In a vehicle, 10 of 10 exported points were outside their bound at their own time: 43 m against 33 m at 100
m/s, and 241 m against 92 m with a stamp 8 s late.

**Cause:** The line took its epoch from the given stamp, rounded, and kept the position and the bounds of the snapshot's middle.

**Fix:** The epoch comes from the solved time. The position is moved to its end by the measured velocity. The bounds grow by 100
m/s times the gap and a bound on the solved time, since a vehicle may start or stop at once. That bound is the worst of the times
that the ranges give with any one or two of them left out, plus six deviations. The snapshot's own position and bounds stay in the
line, under `snapshot`.

**Test:** `SnapshotCommands.ALineIsTrueOfTheSecondThatItNames`.

**Cost:** On the Oxford walk, the line's median bound grows from 211 m to 267 m. Its median error is 6.17 m against 6.16 m.
Programs that read as-recorded satellites from the line must take them from `snapshot`.

**What failed:** A bound on the time from pairs of satellites was worked out first. At about 0.5 s it would have added 50 m, so it
was not built.
