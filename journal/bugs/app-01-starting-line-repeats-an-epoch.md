# A starting line repeated an epoch

**Found by** the tests of restarts, within half an hour of the line's first commit. It was in no release.

**How it showed.** A daemon that restarted with its wall clock 10 s back wrote `missed` lines for epochs that its earlier run had answered.

**Cause.** The line that says that a device is starting took its epoch from the rough time, which may be wrong by any amount.

**Fix.** The line has no epoch, and goes only to readers that ask for it. [The library's entry](../system/library.md#saying-that-a-device-is-starting) has the options.

**Tests.** `Restarting.WithTheWallClockBackAnswersAndLogsNoEpochTwice` and `LiveCluster.KeepsItsPromises…` failed, and pass unchanged. `Interface.ADaemonSaysThatItIsStartingOnlyToReadersThatAsk` is new.
