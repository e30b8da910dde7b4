# `canopy pool` tied a receiver that walked off to its surveyed mark

**Found by:** the tester `warden`, a model.

**How it showed:** One of six surveyed receivers had a true motion log, and was carried away after just over half of the trial. Its fixes stayed at the mark, 215 m off with a bound of 120 m, and `pool` exited with 0.

**Cause:** Each request for a range was answered with the survey's distance, whatever the receiver's own log said. The check of the survey took the median place over the whole trial, which hides any move that lasts for under half of it.

**Fix:** A survey holds only for an antenna that stands still. A receiver loses its place if its log shows a move of 3 m beyond the survey's limit, in the plane or in height. It also loses it if the median of any nine of its signal's places lies five deviations from the usual one, which covers a receiver without sensors and one in a vehicle. Both are named as slips.

**Test:** `TrialFile.AReceiverWhoseSensorsSay…` and `SurveyCheck.NamesAnAntennaThatWasElsewhere…`, which call functions that are new. The tester's script went from 64 fixes outside a bound to 0 of 1,522. Without the sensor log the signal shows the move, and 0 of 1,515 are outside.

**Cost:** Such a receiver does not pool even while it stands on its mark. Without sensors, a move under five deviations of one epoch, about 70 m at 16 dB-Hz, still passes. The manual takes such a receiver to stand still.
