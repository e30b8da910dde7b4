# Strong satellites cost a weak pool with GPS alone its fixes

**Found by:** the tester `porter`, a model, as a lead. The developer `census`, a model, reproduced it.

**How it showed:** Fifteen devices at 15 to 20 dB-Hz, with GPS alone and a third of the sky blocked, had 555 fixes in 45 s on each of four seeds. With three satellites at 50 dB-Hz they had from almost none to 224.
Under an open sky they had 546 and 89 on two seeds, and with three systems 530 and 490. Version 0.2.0 and `--solo` have next to none either. No bound broke.

**Cause:** A slice is left out if a strong satellite may leak a tenth of its power into it. At 32 dB between them, that is so within about 130 Hz of any multiple of 1 kHz in Doppler shift.
Three strong satellites take out two to four of the seven in view, and what remains cannot show a wrong one.

**Fix:** The sender cancels the leak after correlating (`correlation/cross_correlation`). One more correlation, of the strong code on the weak replica's carrier and samples, measures the leak's phase, bits and echoes.
That works behind any correlator, which taking the signal out of the samples would not. It leaves 2 to 3% of the leak's power on correlator signal, and 7% on samples. No gain, lag or line explained that difference,
so a reader allows for 10%. The alignment's format is now 9, since a replay would keep slices that an older fix left out.

| Fixes in 45 s, of 555 | Before | After |
|---|---|---|
| Correlator signal, seeds 1 to 4 | 57, 14, 25, 545 | 555 each |
| Samples, seeds 1 and 2 | 32, 12 | 555 each |

**Tests:** `BlockedSky.StrongSatellitesCostAPoolWithGpsAloneNoFixes` and `CrossCorrelation.IsCancelledInBothSignalModes`.

**What failed:** Leaving a slice out only where the leak may equal its power gave 101, 525, 535 and 453 fixes, which confirms the cause. We did not keep that. No term of the bound allows for such a leak, which is the same at every
device of a pool and does not average out. A true fix takes the strong signals out of the samples, or gives each range a bias for its leak.
