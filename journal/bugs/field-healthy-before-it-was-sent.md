# A healthy record was used before it was sent

**Found by:** a model that read published navigation files. C25 was in use for 21 minutes of its warning on 2024-05-10.

**How it showed:** A satellite said "unhealthy" during a recording, and the day's file also had the later record that lifted the warning. From halfway between the two toes the satellite was in the fix.

**Cause:** Selection takes the nearest record, and [the earlier fix](inputs-01-unhealthy-satellite-returns.md) used the times of transmission only to start a warning, not to end it.

**Fix:** Vetting prolongs each warning until the first usable record after it was sent, by adding a second toe. Where the file gives no time, the record counts as sent at its system's usual time.
As before, only toes leave the vetting, so bulletins keep their format and older devices get the right answer from a new signer.

**Test:** `Selection.AWarningLastsUntilTheRecordThatLiftsItWasSent`, for all three systems.

**Cost:** None for a satellite without a warning. A lifting record that was sent after its own toe cannot be expressed in toes, and is withdrawn. The satellite then waits for its next record: ten minutes for Galileo, and up to an hour for BeiDou.

**Set aside:** Carrying the time of transmission in each record would save that wait, at the price of a new format of bulletins and of the front end's memory.
