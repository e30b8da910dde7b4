# A recording with a late `--time` answered its epochs again

**Found by** the tester `device`, a model.

**How it showed.** A recording of 20 s, whose `--time` was 18 s late, was played twice on one data folder. Fourteen epochs got a second line.

**Cause.** The daemon looked in its log only for the hour after the given time. A recording of over 90 minutes passed too, since the log keeps only its last half hour.

**Fix.** The daemon looks over the recording's whole length, and does so again before its first line, by the epoch that the signal has named.

**Tests.** `PlayingAgain.*`.

**Cost.** None. A log that holds a later recording, within the hour, no longer refuses a short earlier one.

**Set aside.** Starting the first look 20 s before the given time would refuse the second half of a recording after its first, and a daemon that restarts under `--start-at`.
