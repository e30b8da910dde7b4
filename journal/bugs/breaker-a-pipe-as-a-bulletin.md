# A named pipe at `--bulletin` hung the daemon

**Found by:** an independent tester, who gave that option a pipe, as the options beside it take.

**How it showed:** The daemon never started, and SIGTERM did not end it.

**Cause:** It read the path at its start, and waited for a writer.

**Fix:** It says that a bulletin must be a file, and goes on without it.

**Test:** `Bulletins.APipeInPlaceOfOneDoesNotHoldUpTheDaemon`.
