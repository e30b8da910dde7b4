# A forgotten IF gave fixes outside their bounds

**Found by:** the tester `files`, a model.

**How it showed:** With L1 at 1.023 MHz and no `--if`, `acquire` listed every satellite 120 to 163 m off, and 3 of 50 fixes of
`solve` were outside their bounds.

**Cause:** A code that is shifted by a multiple of its chip rate correlates in two equal peaks, a chip apart. Reversed packing
does the same. Each satellite took one by chance, and the search blanked the other before it asked for a lead.

**Fix:** `have_twins` measures each satellite a chip to either side of its peak, where a sound signal has no power. If the
satellites have 40% of their power there on average, both commands give nothing and name `--if` and the packing.

`canopy pool` gave fixes up to 520 m off in four of six such recordings, within their bounds. It now tries the first 60 ms of each
recording in the same way, and refuses the trial. `canopyd` does not yet.

**Test:** `Pooling.AnIfThatIsWrongByTheChipRateIsRefused`, and `SnapshotCommands.AForgottenIfOfTheChipRateIsNamed`.

**Cost:** Three more correlations for each satellite. The Oxford walk keeps all its fixes.
