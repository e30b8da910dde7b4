# Positions from 12 ms snapshots

## The problem

The Oxford walk has 301 one-bit snapshots of 12 ms, ten GPS ephemerides, and time stamps of unknown error. The goal was 95%
fixed at a median of 15 m, on the device's own correlator and solver. The first version fixed 74.

## Steps

The median counts a snapshot without a fix as infinite. No row had a violation.

| Version | Fixed | Median |
|---|---|---|
| The device's widest bound, 400 m | 74 | |
| Widest bound 2 km | 295 | 21.5 m |
| The same, told the stamps' error (0.12 s) to 10 ms | 299 | 18.2 m |
| The same, told the height too | 301 | 16.4 m |
| Sidelobes, and the stamps' error learnt from earlier snapshots; told nothing | 295 | 14.4 m |

**The bound.** Five unknowns, eight satellites and one of them possibly wrong give a median bound near 490 m at a risk of
1e-7. The device refuses past 400 m because its slices are only linear so far. A snapshot's peaks are searched for and
measured afresh, so that reason does not apply. I kept the bound and raised the limit.

**Where the error was.** I suspected street echoes. Residuals against the reference track said noise: 10.6 m at 38 to 40
dB-Hz where theory gives 11.0, and 19.0 at 34 to 36 where it gives 17.2. Pure noise weights gave 16.6 m against the device's
18.3, and taking weaker satellites gave nothing (all of them: 27 m). Neither reaches 15.

**Sidelobes.** The core works at 2.048 Msps and so sees only the main lobe, but each lobe of the code carries about the same
information on delay. From the front end's spectrum I estimated 12% for the first sidelobe. Measured in a prototype, with
the time known:

| Replica | Median, with weights near the device's | With noise weights |
|---|---|---|
| Main lobe | 18.4 m | 16.3 m |
| Whole band, flat | 15.1 m | 13.2 m |
| Whole band, shaped by the noise spectrum | 15.0 m | 13.2 m |
| Whole band, shaped by the measured channel | 14.7 m | 13.0 m |

Shaping buys nothing, so the replica is flat. The device's correlator still finds and measures each satellite; the wide band
only moves the code phase, by at most three of its standard deviations, and the variance stays the narrow one. So
`confidence` is pessimistic on such recordings: 0.46 on average, where 53% of fixes were within 15 m. The wide band bypasses
the jammer filter, so it is used only if its own peak stands out.

**The learnt time.** Each fix estimates the stamps' error to about 30 ms, and their median is much better. Trusting it in the
bound would break if a stamp jumped. So the position comes from the fit with the learnt time, and the bound is that of the
fit without it plus the distance between the two. That costs bounds twice as wide as a true `--time-limit` gives.

The reference track was used to diagnose and to compare these options, never by the solver. As a check on other data, 960
snapshots of 40 generated recordings (26 to 46 dB-Hz, echoes at the edge of the envelope, reflections, strong satellites)
gave 870 fixes, the worst at 0.65 of its bound.

## Wrong sample formats

Reading bytes in the wrong type makes them look like larger noise, so the reader prices the first millisecond as Gaussian
noise under each common type and names a clearly cheaper one. It warns and goes on, because scaled two-bit data could fool
it, and refusing a good file is worse than a needless message.
