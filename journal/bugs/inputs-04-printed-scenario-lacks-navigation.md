# A printed scenario lacked its venues' navigation tables

**Found by:** the tester `inputs`, a model.

**How it showed:** A plan's median errors were 9.9, 8.8 and 16.8 m, and those of its printed files 0.8, 1.0 and 1.2 m. `--set venue.navigation.sigma_m=5` was refused.

**Cause:** The writer skipped every table, and then wrote only those at the top. `--set` took `navigation` for a venue's name.

**Fix:** A table inside another is written inline. `--set` looks inside the venues if none has that name.

**Test:** `Scenario.WritesAVenuesOwnNavigation` and `Changes.ReachAnyKey`.

**Cost:** None.

**What failed:** A test already wrote and read the example scenarios, but none of those had the table.
