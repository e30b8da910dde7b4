# Relative geometry: a window of raw ranges, solved afresh

**Problem.** A fix is the pool's middle plus the way from there to the device, about 80 m in a station. That way must be
good to 1 or 2 m, with a bound that survives blocked pairs, bad ranging, carried devices and restarts, for 1.5 ms of CPU
a second.

All figures are from `neighbourhood_bench`: errors of that way in metres, as median / 95%.

## Why a window and not a filter

Each device is in 16 rangings a second, so three seconds already place it to under a metre. A filter would add memory
that we do not need, and with it every past mistake. So we fit the last 3 s each epoch, and keep only the turn for longer.
We did not build the filter. We measured what more memory could give, by doubling the window (20 seeds, at `0dfb439`):

| Variant | station | harsh ranging | abyss | abyss, nobody walking |
|---|---|---|---|---|
| As shipped | 0.85 / 1.9 | 1.77 / 3.8 | 1.35 / 4.5 | 1.72 / 6.3 |
| Window of 6 s | 0.80 / 1.9 | 1.57 / 3.4 | 1.34 / 4.8 | 1.65 / 6.3 |
| Least squares for Cauchy's loss | 1.06 / 2.5 | 2.26 / 5.0 | 1.54 / 4.8 | 1.88 / 6.5 |
| Cauchy's loss alike on both sides | 0.86 / 1.9 | 1.88 / 4.0 | 1.36 / 4.6 | 1.72 / 6.3 |
| Turn remembered for 2 s, not 30 | 1.03 / 2.6 | 1.87 / 4.2 | 2.90 / 10.0 | 4.31 / 15.9 |
| Turn remembered for 90 s | 0.85 / 1.9 | 1.77 / 3.8 | 1.31 / 4.4 | 1.67 / 6.2 |

Memory pays for the turn and hardly for the shape. We expected the lopsided loss to matter more than it does.

A fixed window failed when devices ranged less often. With 40% of reports lost, the layout never became trusted and its
median bound was 105 m. Keeping each device's last 32 ranges, however old up to 7 s, made it 17 m. Old ranges then let a
carried device look still (81 m of error against a bound of 38), so the time since a device was last confirmed became a
term of the bound. With it, the median under that loss is 30 m.

## Linear errors say nothing of a fold

The first version (`23762b8`) had honest covariances and was accurate from its first run. Every violation that the
sweep then found had the same form: a stated error of a few metres, and a layout in the wrong minimum.

| What happened | Worst error / bound | Cure |
|---|---|---|
| After a cold start or a healed partition, a group lay folded, and the fault states explained the misfit away | 1.1 in the bench | Rebuild from the sky positions, charge each fault 6 in the loss, and trust no layout for two epochs |
| Five devices with 3 to 6 ranges each were placed together 550 m off | 2.7 | Newcomers wait for five ties |
| Half the devices were carried at 15 m/s, and errors stayed over 10 m at 95% for as long as it lasted | 1.5 | Free drift and bias apart, let the spread of the excess rise only slowly, and rest the majority |
| One of two halls was carried sideways, which ranges take for a turn of the frame | 2.7 | Bound the turn by this epoch's sky as well |
| A device with ranges 443 m too long was placed that far outside, and others like it confirmed the place | 1.2, end to end | Try "inside, with a bias" without its worst quarter of ranges |
| Half of a group left at 25 to 30 m/s under heavy blocking, and old ranges outvoted the new ones, which passed for blocked | 1.9, end to end | Hold the newest ranges against the usual share of outliers, and add this device's own newest outliers to its bound |

Wrong guesses:

- That a device's own sky position is an independent witness. A faint grid aimed at the wrong place reports that place,
  so one worse than 25 m no longer vouches for anything.
- That such positions were harmless to the turn, being faint. Ten devices carried off a line were followed to its wrong
  side, lost their signal, and then ruled the right side out between them: 385 m of error against a bound of 56.
- That leaving those positions out was the whole cure. With the ride cut short, the same error came back once the drift
  was gone, in 1 of 40 seeds. A device that has left a line now needs a clear sky position of its own to settle its side.
- That a layout's thinness tells whether it can fold. That test cost the mall of `interchange.toml` 8.4% of its good
  fixes. Summing what a fold would do to the ranges across each cut does not.
- That walkers' steps were independent evidence of the turn. A place at the solved instant rests on steps turned by the
  last estimate, so a wrong mirror image confirmed itself: with no sky, the error in the third second was 12.4 / 57 m.
  Comparing places in the middle of their windows made it 7.6 / 25 m (100 seeds).
- That the frame's slip in one epoch could stand for all. At the onset of bad ranging it was multiplied by the age of the
  evidence, the turn's doubt went from 0.6° to 6°, and most devices lost a good fix.

## Heights: fitted, or barometric

Commit `dad2e17` fits a height for each device in steep layouts (30 seeds):

| | Barometric | Fitted |
|---|---|---|
| Tower of radius 40 m: error; median bound | 1.32 / 3.2; 18.1 | 1.24 / 3.0; 17.9 |
| Tower of radius 8 m | 6.50 / 16.3; 57.2 | 5.04 / 12.7; 61.9 |

It gains no good fix, and makes half as many unknowns again, so it was taken out.

## Clocks: window, or window and filters

The window's rate is that of its middle, 1.6 s old, so it needs the ramp. Up to `e05d290` the ramp was learned from the
change between windows. A filter for each oscillator, started and policed by the window, replaced that. Error of the
relative rate at 95%, in ppb (20 seeds):

| | station | 3 rangings a second | crowd | random scenarios |
|---|---|---|---|---|
| Window | 3.8 | 6.2 | 7.8 | 6.4 |
| With filters | 3.3 | 4.6 | 5.0 | 3.8 |

The cost is the same to within the noise of the timing. The price is that a jump too small to detect is followed later:
after jumps of 12 m and 10 ppb, 343 clocks lay beyond 6 standard deviations plus 3 m, against 173.

## Speed

Both fits are dense, with about 120 unknowns. Eigen, built for no particular processor, spent about half of the
1.06 ms a second that 59 peers cost. A Cholesky factorisation on Highway brought the whole to 0.61 ms, and no function
now takes much over a tenth of it.
