# The end of a barometer's error was taken for its start

**Found by:** the tester `clerk`, a model, in [the fix of corrections](pilot-04-a-correction-outlives-its-reason.md).

**How it showed:** Six barometers of eight read 45 m high for 10 s, and two devices were paused as that began. Those two named no floor again, and their heights erred by 7 to 12 m.

**Cause:** They took the rise for a lift, and the return for a fault. The corrected heights agreed with each other, and the satellites had to show the reading within half of the step, less two deviations, which a faint pool never does.

**Fix:** A step's correction also ends when a range is too short for it and suits the readings, and when the satellites favour the reading by 20 to 1.

**Test:** `RelativeHeights.TheEndOfAnErrorThatBeganInAPauseIsNoFault`.

**Cost:** The satellites can now end a right correction by chance. After such a wave 93% of the fixes name the right floor, against 96% without one. [The table of the whole fix](pilot-04-a-correction-outlives-its-reason.md) has the measured cost.
