# Four faults of the plan

**Found by:** a model that reviewed the history and the pages of version 0.2. The tester `files` found the rounding.

**How it showed:** It advised longer ranging that could not help, called sums medians, showed dashes for a varied `venue.name`, and rounded `--set` to
six digits. A key in two `--set` options was taken, though only the second counted.

**Cause:** The remedy had no condition, the label left out counts, tables knew a venue by the first case's name, and values were printed with relaxed
precision and read again.

**Fix:** Longer ranging is offered only if it ends short of the link and of a lone venue's width. Tables know a venue by its place in the file. Values
keep every digit, and a repeated key is refused.

**Test:** `Advice.OffersOnlyWhatTheScenarioLacks`, `Changes.KeepEveryDigit` and `Plan.FollowsAVenueWhoseNameIsVaried`.

**Cost:** None that was measured; no device code changed.

**What failed:** Nothing was tried and dropped.
