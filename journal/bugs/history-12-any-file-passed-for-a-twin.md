# Any file passed for a twin

**Found by:** a model that reviewed the history and the pages of version 0.2.

**How it showed:** By reading: a file `NAME.twin.toml` turned the twin rule off for `NAME.toml`, whatever it held.

**Cause:** The regressions asked only whether the file exists.

**Fix:** A test runs both. The twin may have no liar, repeater or wrong ranging. At each excused fix, its device must be covered, with the same C/N0 and as many neighbours, and must mostly
state the same bound. The committed twins pass.

**Test:** `Twin.IsSoundAndCoveredAndGivesTheDeviceTheSameInputs`, and `FalseTwin.IsSeenThrough`.

**Cost:** Two runs for each twin that excuses anything. These are necessary conditions. That no neighbour could have sent anything else to tell the two apart is still an argument, in the twin's first lines.

**Tried:** Nothing else was tried.
