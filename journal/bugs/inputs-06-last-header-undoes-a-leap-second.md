# Yesterday's header undid a leap second

**Found by:** the tester `inputs`, a model.

**How it showed:** With today's file first, all 16 fixes had a `utc` that was a second ahead.

**Cause:** Each header overwrote the count. So it did the ionosphere's terms and an announced leap.

**Fix:** The count and the terms are those of the file with the latest records, and the latest announcement stands.

**Test:** `Rinex.TheLeapSecondsOfJoinedFilesAreThoseOfTheLatestInAnyOrder`.

**Cost:** If neither file announces the leap, a recording from before it needs yesterday's file alone.

**What failed:** Taking the larger count was rejected, since a leap second can be negative.
