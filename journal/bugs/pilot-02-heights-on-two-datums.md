# Neighbours compared heights that count from different levels

**Found by:** the tester `pilot`, a model.

**How it showed:** Four drivers of fourteen wrote `pressure_pa` and the rest `height_m`, all sound and with the venue's reference. Two of the four named floor 5 for floor 1 in half of their fixes, and the others almost no floor.

**Cause:** A report held the raw reading. A pressure's height is off by the weather and the geoid, 23 m here, so the two kinds of device saw each other on other floors.
Where ranges showed that, a device moved its own height to its peers' level, and then took off its reference's error as well.

**Fix:** A new section says whether a report's height is a pressure's, and gives its reference's error. The reader brings each height to its own datum before anything uses it.
A barometer without a reference takes the error of the others of its kind. If no reference ties pressures to plain heights, each kind counts the other as having no barometer.

**Tests:** `Datum.*` and `Wire.ADatumGoesOnlyWithItsReport`.

**Cost:** Two to four bytes in each message of a device that has a reference, writes pressures or hears a peer that does. The reference's noise now enters the differences in height. With sound barometers and references, a height's error at 95% is 1.8 m, where [ef1c6463 had 1.7 m](pilot-04-a-correction-outlives-its-reason.md).

**Not taken:** Sending the corrected height needs no new section. But it parts a device with a reference from a neighbour without one, and from every daemon of ef1c6463, which now agree.
Those daemons refuse a longer report, so the datum could not go inside it.

**Since then:** [Every height has a datum](latecomer-02-heights-of-an-unknown-datum.md), which costs a byte where it is plain. A daemon of ef1c6463 states none, and is taken to write the reader's form of the line.
