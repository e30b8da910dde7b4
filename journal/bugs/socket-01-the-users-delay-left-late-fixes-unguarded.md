# Behind a driver, the user's delay did not turn on the guard against late samples

**Found by:** the tester `socket`, a model.

**How it showed:** With `--frontend` and `--sample-delay-s 0.1`, samples that fell 3 s behind gave fixes that passed as timely.

**Cause:** The keeper of time saw the driver's own value, and the option was applied only afterwards.

**Fix:** The receiver applies the option before anything reads the assistance.

**Test:** `InputMonitor.TheUsersDelayGuardsAgainstLateSamplesAsADriversDoes`.

**Cost:** None.
