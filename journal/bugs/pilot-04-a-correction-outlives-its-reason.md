# A correction of a barometer outlived its reason

**Found by:** the testers `pilot` and `warden`, both models.

**How it showed:** One pressure reading that was 17 m off left a device 26 to 31 m off, and on a floor four or five storeys away, to the end of the run.
A daemon that was paused for 16 s while its rider went up 60 m named the lobby, and then no floor. Guests that rode 100 m up in 15 s stayed 18 m too low and 55 m off across.

**Cause:** `RelativeHeights` added a correction when ranges were too short for a reading, or when a reading stepped by 40 m, however long after the last. Only another such step took it back.
The corrected height then passed for the referenced barometer's, good to 1.2 m. So did the height of a fix that had left the barometer out.

Reading the code showed four more ways in: a bad reading that fades away, one that builds up in small steps and ends in a large one, a wrong first reading, and a fast lift that outgrows a range of two seconds before.

**Fix:** Each epoch checks that a correction's reason still stands.

- A levelling lasts while some range is too short for the readings, and was so when it was new. It ends when the reading steps.
- A step is a change of over 40 m and over 20 m/s. Its correction ends when the barometer reads as before or as the rest, or when the satellites side with the reading.
- The reference vouches only for a reading that has no correction and has not just leapt, and only for a fix that has that height.

**Tests:** `RelativeHeights.ACorrectionEndsWithTheBadReadings`, `TheReferenceVouchesForNeitherAGuessNorALeap` and `ALiftIsBelieved`.

**Cost:** A device whose barometer has stepped and stays wrong keeps its height, but names no floor. A barometer that is 12 to 30 m off is levelled only while a peer is near enough to show it.

**Not taken:** Levelling afresh in each epoch needs no memory at all. But it takes three recent ranges, so a wrong barometer would come and go with the ranging schedule.

## The end of an error, taken for its start

The tester `clerk`, a model, found this in the fix. Six barometers of eight read 45 m high for 10 s, and two devices were paused as that began. They took the rise for a lift and the return for a fault, and named no floor again.
The corrected heights agreed with each other, and the satellites had to show the reading within half of the step, less two deviations, which a faint pool never does.

A step's correction now also ends when a range is too short for it and suits the readings, and when the satellites favour the reading by 20 to 1. `RelativeHeights.TheEndOfAnErrorThatBeganInAPauseIsNoFault` tests it.
