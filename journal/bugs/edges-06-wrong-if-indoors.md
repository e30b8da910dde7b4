# A wrong IF went unseen on weak signals, and in `canopyd` on any

**Found by:** the tester `edges`, a model.

**How it showed:** At 28 to 32 dB-Hz, `pool` gave fixes up to 307 m off, within their bounds, and blamed a sound survey. `canopyd` did the same at any strength.

**Cause:** The check of `files-15` sees only what 60 ms show, and the wrong IF costs 10 dB. `canopyd` had no such check.

**Fix:** Both programs correlate through `IfCheckingCorrelator`. While the device's GPS replicas meet some signal, it correlates 600 of their blocks again
with the samples shifted by 1.023 MHz either way. That weakens a sound signal at every lag, so echoes cannot raise an alarm, and it raises a misplaced one tenfold.
Four satellites that gain, or that have twin peaks with a null between them, end the program with a message that names `--if`.

**Test:** `Pooling.AnIfThatIsWrongIsNamedIndoorsToo` and `Daemons.OneWithAWrongIfNamesItAndExits`. Of 48 sound recordings at 20 to 52 dB-Hz, with jammers
near 1.023 MHz, echoes of up to 250 m, jumps, repeaters and lost samples, none was refused.

**Cost:** 1,200 more blocks in each test. The wait between tests triples, up to about an hour.

**What failed:** Looking for the twins alone. At 2.048 Msps the band's edge merges them into one wide peak, and at 4.096 Msps the valley between them still has
half of their power, as with an echo. The twins are clean only where the IF is off by several chip rates, which is also where no shift helps.
