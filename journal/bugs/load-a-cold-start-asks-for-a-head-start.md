# A crowded cold start made whole halls send early

**Found by:** printing each real daemon's timetable at 17 devices a core.

**How it showed:** for 15 s after their first fixes, halls sent at 0.70 s in place of 0.86 and had almost no good fix, although no device was hurried.

**Cause:** A grid that came late asked for a head start unless its stamp showed a late sender. Before the time is known there is no such stamp, and the device's own clock may be 0.2 s off. A multicast follows all but a tenth of those who ask.

**Fix:** On a crowded core, [only a dated grid that reaches a tracking device counts](../system/levelling-off.md#the-design). In the same scenario nine devices in ten then had no head start at any time.

**Test:** None of its own. `CrowdedMachine.*` has fine assistance.
