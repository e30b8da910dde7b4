# No test ran several live daemons under faults

**Found by** the round's list of work: the testers' load scripts were outside the project.

**What was built.** `LiveCluster` starts four daemons at default settings on named pipes. Its radios make the signal as it is due, in buffers of 64 ms, 0 to 120 ms late,
and overflow after 0.5 s. Each wall clock is behind by its radio's delay. It kills daemons with and without their disks, pauses them, cuts them in two, loses 0.25 to 1,000 ms of
samples, and steps wall clocks by -10 to 2 s. Every line on the wire is held against the true deadline, its epoch against all earlier ones, and every fix against the true place.
No grid id may name two grids, and every grid of a fix must be in its sender's log.

**Slow machines.** Each recovery is awaited, for up to 810 s in all, which is why the signal is not a recording. The stated deadline is judged, and the instant that the client
library held against it, so a late reader is no failure. While a wall clock is behind by more than its limit, a radio's own added lag is allowed for, since no daemon can see it.

**What it found.** A late deadline under heavy overload ([time-03](time-03-delay-grows-while-the-time-is-in-doubt.md)).

**What it does not show.** With buffers of 16 ms and no delay, the release 0.2.0 passed it on one seed: the default limit leaves 0.2 s of slack, and lost fixes fail nothing.
