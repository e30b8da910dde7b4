# The searches never gave a device what a user's daemon gets

**Found by:** the testers who ran real daemons, all models.

**How it showed:** Millions of hunted fixes broke no bound, while 16 scripts on real daemons did.

**Cause:** Every simulated device had a list of its neighbours, an id from 1 up, built-in orbits and a flat ionosphere. No pause or kill lasted over 15 s.

**Fix:** Scenarios take `sparse_ids` and `link.listed = false`. Half of the sweep's and the hunt's scenarios draw a constant assistance, sparse ids and a sloping
ionosphere, and most of those the default limits. Some also draw discovery, or an outage of minutes. `--navigation` gives them the orbits of a real file.

**Test:** `RandomScenario.HalfHaveWhatAUsersDaemonGets`, `RandomScenario.TakesTheOrbitsOfAFile` and `Sweep.DevicesWithSparseIdsAndNoListFindEachOtherAndPool`.

**Cost:** The eight scenarios of `Sweep.AQuickSliceBreaksNoPromise` take 124 CPU seconds for 84, since a search of the default limits is dear.

**What failed:** Drawing the default limits for every venue. Twelve devices at 10 to 18 dB-Hz then searched for their whole run, at over 60 CPU seconds, and gave no fix to check.
Such venues draw those limits in a fifth of their scenarios, as before.
