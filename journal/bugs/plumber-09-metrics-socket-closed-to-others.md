# `--metrics` on a Unix socket refused every other user

**Found by:** The tester `plumber`, a model.

**How it showed:** Under a umask of 022, a scraper that ran as another user got EACCES, though the metrics are open to all.

**Cause:** The socket kept the mode that the umask gave it.

**Fix:** `StatusPort` gives a socket with a path the mode 0666.

**Test:** `Ports.TheMetricsSocketIsOpenToAllWhateverTheUmask`.

**Cost:** To keep users out, put the socket in a folder that they cannot enter.
