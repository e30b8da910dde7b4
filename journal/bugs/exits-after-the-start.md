# The daemon exited on faults that pass

**Found by:** a model that read every `throw` of the daemon.

**How it showed:** By reading. A kill of `canopy-nmea` alone ended the daemon with code 3. A driver that once stated a delay of over 0.5 s ended it with code 2.

**Cause:** Both were treated as they are at the start.

**Fix:** The daemon starts a new NMEA process, at most once a second. An unusable delay after a usable one stops the device, with `samples_late` in the status, until a usable one comes.

**Test:** `Publishing.DaemonReplacesAnNmeaPortThatWasKilled` and `Daemons.WaitsForADriverWhoseDelayIsTooLongForAWhile`.

**Cost:** None measured.

## The exits that stay

| Exit | Why |
|---|---|
| The pipe of samples closes, or the driver closes or restarts | The count of the samples begins anew, and all of the device's state rests on it. The manual promises the exit, and the unit restarts in 2 s |
| The samples gain 5 s on `--rate`, or `--if` fails its check twice | That input can never work |
| A recording's epochs are in the log already | The same |
| The data folder is deleted | Its lock is gone, so a second daemon could use the id |
| The kernel refuses a thread, a timer or memory | Not mended. To go on could leave a revocation half obeyed |
