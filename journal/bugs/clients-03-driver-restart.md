# After a driver's crash the daemon had no position for good

**Found by** the tester `clients`, a model.

**How it showed.** A driver was killed and started again. The daemon said `no_samples` from then on, and never exited.

**Cause.** Only the feeder's destructor marks its block as closed. The new feeder makes a new file, and the daemon kept the old one mapped.

**Fix.** The daemon exits, as it does for a closed feeder, once its path names another file. That covers a daemon that attached to a dead driver's file too.

**Test.** `Daemons.ExitsWhenADriverThatNeverClosedItsFrontEndHasRestarted`.

**Cost.** One `fstat` in each step, with `--frontend` only.

**Set aside.** The new feeder could mark the old block, but not if a script or the service's runtime folder has removed the file first.
