# A socket in the config file was relative to the current folder

**Found by:** The tester `clients`, a model.

**How it showed:** `listen = "./out.sock"` made its socket wherever the daemon was started.

**Cause:** Only options of the type PATH were resolved against the file.

**Fix:** `listen`, `nmea`, `metrics` and `correlator` are resolved too, when their value is a path.

**Test:** `Options.SocketInTheConfigFileIsBesideTheFile`.

**Cost:** Such a socket moves, to where the manual said it was.
