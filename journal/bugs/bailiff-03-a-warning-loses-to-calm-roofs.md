# One roof's warning lost to three calm roofs

**Found by:** the tester `bailiff`, a model.

**How it showed:** One roof of four signed a warning every 2 s. On links of 60 kbit/s, devices used another roof's all-clear in 77 of 420 looks.

**Cause:** Four roofs' statements exceed the parcels' share. A device asked for the newest first, and then by id, so one roof waited for over 30 s. Its last warning then expired, and counted for nothing.

**Fix:** An expired warning keeps other roofs' all-clears out for the 600 s in which a storm can rise, unless its own roof has spoken since. A device asks first for the roof that it heard longest ago, and pushes warnings first.
The tester's run by unicast now has the warning in 419 of 420 looks, and an all-clear in none.

**Tests:** `Statements.AWarningThatHasExpired…` and `Relays.TheRoofThatWasHeardLongestAgo…`. The order of pushes has none.

**Cost:** A roof that warns and then dies takes the all-clear from its city for ten minutes. A network with one roof pays nothing.

**Still open:** The tester `scout`, a model, found that a restart forgets the expired warning (`Shelves.OpenAWarning…`), and that no status says why the all-clear is unused. Nothing was built for either.
Storing the warning is not enough, since the log's mark of a later statement would refuse it. The mark would have to say that it was a warning.
