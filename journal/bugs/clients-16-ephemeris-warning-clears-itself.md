# `ephemeris_expiring` cleared itself as it came true

**Found by:** The tester `clients`, a model.

**How it showed:** When the Galileo and BeiDou records expired, the time left leapt from 23 s to 7,178 s, and the problem went
away.

**Cause:** The median was taken over the satellites that were still valid.

**Fix:** It is taken over all that have a record. With `--samples`, those are the records within six hours.

**Test:** `InputMonitor.EphemeridesLastUntilHalfOfTheSatellitesHaveNone`.

**Cost:** A file in which half of the satellites have only expired records now warns, even if those in view are fresh.
