# Our RINEX reader and orbits, or RTKLIB's

**Problem.** Galileo and BeiDou needed a reader and orbits. Debian has RTKLIB 2.4.3 b34, which reads all systems, and a kept library is better than
code of our own. Ours is about 900 lines, of which a third chooses and vets records, and would be needed either way.

**What was tried.** The library was loaded and given the same files.

| Question | RTKLIB | Ours |
|---|---|---|
| Can a program be compiled against it? | No. `librtklib-dev` has the link and no header, and its structures change with its build options. It leaves three callbacks undefined. | |
| RINEX 2 and 3, joined files, long exponents | Read | Read |
| RINEX 4 with B1C's own CNV1 records | Reports success, and gives no orbit for the three BeiDou satellites asked for | 1.3 m RMS from the precise orbits |
| A file that is cut off, with `5,153` for `5.153` in seven records | Reports success, with all seven | Refused, with the line and the columns |

**Choice.** Ours stay. Copying in a header from elsewhere to match a binary's layout would be worse than 600 lines, RINEX 4 is what stations now publish, and
a silent misreading is the fault that this project can least afford.

RTKLIB is the judge instead. A test loads it at run time, and compares every record that we would use in four real files. Places and clocks agree to a
micrometre for all three systems. Precise orbits are the second judge: 1.40 m RMS for GPS, 0.92 for Galileo and 1.25 for BeiDou, over a day.

**How long a record is good.** The first idea was to keep GPS's two hours on each side. The precise orbits showed that Galileo's fits start at their reference time:

| RMS error in metres, by minutes from the reference time | -120 | -90 | -60 | -30 | 0 | 120 | 135 |
|---|---|---|---|---|---|---|---|
| GPS | 1.4 | 1.4 | 1.4 | 1.4 | 1.4 | 1.5 | 2.2 |
| Galileo | 10.6 | 5.2 | 2.2 | 1.1 | 0.9 | 0.9 | 0.9 |
| BeiDou | 3.9 | 1.7 | 1.3 | 1.2 | 1.2 | 1.3 | 1.5 |

So Galileo's are used from 30 minutes before, and BeiDou's from an hour. Two records are compared in the middle of the stretch that both fit.

**Unhealthy records stay.** Vetting used to drop them, after which an older healthy record stood in, and 8 of 265 fixes broke their bound. A warning is
information, so it is now kept, even when its orbit is nonsense. The satellite is left out if the warning is the nearest record, or was sent after the nearest. That
also blocks a wrong record of 2010 that is flagged healthy between unhealthy ones.

**One wrong record cannot be vetted.** A published C20 record is flagged healthy, is 39,400 km wrong, and is that satellite's only one. It is a plausible orbit, and
matches no other satellite's. Refusing every lone record would refuse a receiver's first hour. So it passes, and the signal decides: with such a record for a satellite in
view, `solve` found no peak there, and fixed 20 of 20 snapshots with one satellite fewer.
