# A recording was answered twice once the log had forgotten it

**Found by** the model that fixed `device-06`, by reading.

**How it showed.** Play a recording, then 30 minutes of other samples, then the first again, all on one data folder. Its epochs got second lines, and its grid ids were used twice.

**Cause.** The guard asked only the log, which keeps 1,800 epochs.

**Fix.** At its first line, a play adds its span to `played.txt` in the data folder. The next start, of any kind, cuts that span at the last epoch that the log holds of it,
so a daemon that was stopped can still go on from there. The guard asks both.

**Tests.** `PlayingAgain.IsRefusedAfterTheLogHasForgottenIt` and `PlayingAgain.ADamagedListOfPlaysIsKeptAndItsWholeLinesCount`.

**Cost.** One more file, of about 30 bytes for each play. Live samples get no span, since their epochs cannot come again unless they were also recorded.
