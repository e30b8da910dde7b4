# A false find refuted a faint device's timestamps for good

**Seen.** `StartWithOffsetTuners.AFaintCrowdBesideOneStrongerDeviceHasFixesIn32Seconds` failed once the noise was drawn anew. On seed 193, one device at 11 dB-Hz had no fix in 32 s, while its twelve peers had theirs from 11 s on. On one of twelve other seeds a device had only 4.

**Cause.** For two epochs the device's own grid, at a find that no fix had confirmed, gave a clock 1,400 m from its peers'. That refuted its timestamps, and such a verdict stood until its own signal said otherwise.
Without its peers' clocks so faint a device lost its reference, and its signal never gave a time to compare again. We did not trace why that clock was so far off.

**Fix.** A verdict that rests only on a find ends after five epochs in which the device's signal gives no time. The device is then as one that never had a signal, and can be refuted again. A verdict by a confirmed lock stands as before.

**Test.** That test, unchanged. Both stuck devices now have 19 and 20 fixes.
