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

These are virtual runs of eight devices on three floors with a reference, on three seeds, from second 30 to 50. They compare ef1c6463 with 3d280abc, so they hold every change to heights and floors between the two:

| Barometers | Right floor | Wrong floor | Height's error at 95% |
|---|---|---|---|
| Sound | 100 and 96% | 0.2 and 0% | 1.7 and 1.8 m |
| Two read 17 m high once | 95 and 97% | 4.6 and 0% | 2.2 and 1.8 m |
| Two stay 20 m high | 82 and 73% | 17.5 and 0% | 19.3 m in both |
| Two stay 45 m high | 100 and 73% | 0.2 and 0% | 1.9 and 3.0 m |
| Six read 45 m high for 10 s, and two devices are paused | 100 and 93% | 0.4 and 0% | 1.8 m in both |

**Not taken:** Levelling afresh in each epoch needs no memory at all. But it takes three recent ranges, so a wrong barometer would come and go with the ranging schedule.

The cases of [a pause in a lift](warden-03-paused-in-a-lift-keeps-the-old-floor.md), [a fast lift](warden-07-fast-lift-misplaces-a-guest.md) and [a pressure wave in a pause](clerk-04-pressure-wave-in-a-pause.md) have entries of their own.
