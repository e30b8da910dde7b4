# One bad sensor line took a standing receiver out of the survey

**Found by:** the tester `clerk`, a model.

**How it showed:** One failed motion reading, or one pressure that was 60 Pa off, made `canopy pool` say that a receiver had moved. It then had no peers and a bound of 13 km.

**Cause:** [The new check for moves](warden-02-pool-ties-a-walker-to-its-mark.md) read raw lines, and kept the farthest single one.

**Fix:** Motion passes the same gate as in the device. Heights are the median of the last six seconds, and of five readings at least.

**Test:** `TrialFile.BadReadingsAreNoMove`, and the tester's script.

**Cost:** A climb that is over within three seconds passes.

**Left:** A failed first line is now doubted too. A motion sensor that fails for 5 s, or a pressure that is 60 Pa off for 4 s, still counts as a move. A true move has the same inputs.
