# After a night's suspend, a daemon never had a fix again

**Found by** the tester `commuter`, a model.

**How it showed.** After 9 h asleep, a daemon with a strong signal, a right wall clock and a whole day's navigation file said `no_ephemeris` until it was restarted.

**Cause.** The count of the samples stands still in a suspend, so the tracker's clock stayed at the evening. Only a find moved it. Orbits and bulletins are chosen by
that clock's epoch, and the host had replaced the evening's records, so nothing was searched.

**Fix.** `Tracker::catch_up` runs between epochs, while the time is unknown and the assistance is over a minute from the clock. If the host has reported a sleep of over
a minute, the clock counts it. If it has not, as in a paused virtual machine, the device starts again from its assistance, provided that the clock's epoch has no orbits and
the range of the time allows the assistance's. It lies in the device, so it serves bulletins and drivers too. A sleep is also no longer forgotten when a reference is given up.

**Tests.** `LiveHostOverNight.HasFixesAgainWithOnlyTheMorningsRecords` and `SleepingTracker.*`. No real suspend was tried.

**Cost.** None found.

**Set aside.** Searching the systems of both epochs would leave a morning's bulletin out of force. Starting again after every long sleep would lose a device whose wall
clock is wrong by more than a search covers. Counting the sleep without the assistance's word would lose a recording, which goes on where it stopped.

**Later.** The daemon also hands over the morning's records with its first assistance, where it could wait 10 s for its next look at the file.
