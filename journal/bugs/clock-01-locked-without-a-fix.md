# A device stayed `locked` for minutes without a fix

**How it showed:** In `life/stragglers`, devices with distances alone and offset tuners had no fix beside peers that had one.

**Cause:** The peers' fix proved the device's own find, although that was noise or its code ran out of the slices. Every later search then kept to the false rate.

**Fix:** [Only the own signal proves a clock](../signal/only-the-own-signal-proves-a-clock.md), and only a reference that has had the time is remembered.

**Tests:** `OwnLock.*`, `StartWithoutClocks.WeakDevicesWithOffsetTunersAllHaveFixesIn20Seconds`.
