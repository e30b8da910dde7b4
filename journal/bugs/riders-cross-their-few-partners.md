# Open: riders under a repeater cross their few partners

**Found by** drawing 400 scenarios like that of [the folded edge](riders-fold-the-edge-of-a-crowd.md), with rides of 30 to 70 m. About a third had eight sessions. In 12 of those, and in no other, the lever was false from 10 s after the ride, by up to 3.07 times.

**Cause.** A radio keeps the partners that still answer. After a ride these are the ones half way, which lie on a line and are as far away as before. The antenna's sky position confirms the old place, so the ranges to the lost partners stay in use and rule out the mirror image.

**Test:** `ShortRanging.OpenARepeatersAntennaDoesNotHideARideAcrossFewPartners`.
