# Three anchors took a sound pair's good fixes

**Found by:** `canopy plan --anchors-for`, as a known issue.

**How it showed:** Two devices that beacons list had 88% good fixes without anchors, and none with three. Their median bound went from 67 to 133 m. Those are four skies at 32 dB-Hz.

**Cause:** Every device that heard under ten by beacons [stated the anchors' level](../position/anchors.md#when-the-other-bound-is-not-believed), even if it was the wider one.
The plain bound has since come to allow for a crowd that is not heard.

**Fix:** Unless it runs solo, a device takes the smaller bound while the anchors agree with its fix. It still ranges to them in every second.
That gave the pair 87.5% with three anchors, and 97% with six.
Its plain bound has since grown to 10 km, for a repeater whose five go unheard. Three anchors now narrow that, but leave it no good fix.

**Test:** `Anchors.TooFewDoNotWidenThePairsBound` and `Anchors.ThreeStillHoldAPair…`.

**Cost:** Outside the envelope, such a device that is spoofed to a place within the anchors' region has the bound that it would have without them.

**What stays:** A solo device still states the anchors' level. Without that, `Anchors.HoldADeviceThatRidesOffUnderALiar…` fails. `Anchors.OpenTooFew…` shows that cost.
