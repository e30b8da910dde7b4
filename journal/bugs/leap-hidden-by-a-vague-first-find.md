# A vague first find made a leap pass for a ride

**Found by:** the developer `beacons`, a model, while building the twins of the README's row of eleven spoofed devices.

**How it showed:** A liar moved eleven devices by 1,400 m while they were switched off for 6 s. They stated bounds of about 70 m. No vehicle goes so far, so that case has no twin.

**Cause:** The first find after a restart has no time, and a level of 500 to 1,100 m. Half of that level excused the step as a ride, and the old track was dropped before a sharp place came.

**Fix:** The old track is kept until the signal has told the time. A place that is then 300 m beyond any vehicle's reach is a leap, and the bound covers the old place.

**Test:** `OwnSignalTest.AVagueFirstFindAfterARestartHidesNoLeap`. Whole runs at 1,320 and 1,400 m, with a list and by beacons, have no wrong fix. By beacons their audits still find false claims about the peers.

**Cost:** Not measured. It takes a sound device whose places err by 300 m more than a ride at 100 m/s explains.

**What failed:** At first such a leap also refused fixes, as other leaps do. `liar_behind_a_clock_jump` then had 8 to 12 covered fixes, where it owes 20. It now only widens the bound.

**What is left:** The envelope allows a vehicle 3 s after a restart. If the signal is found over 4 s after that, a ride explains the move.
Where a tunnel causes that, `twins/ten_under_a_liar_by_beacons` has the same inputs, which `OpenTwin` compares. It is also the twin by beacons.
Where a slow search does, the samples differ from any rider's, but the device has not kept them.
Both are [now mended](a-crowd-vouched-for-its-own-jump.md), and that twin has a longer tunnel and another name.
