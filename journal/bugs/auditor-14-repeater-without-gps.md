# Without GPS, grids that echoed their aims excluded a repeater

**Found by:** the tester `auditor`, a model.

**How it showed:** Eight of 13 devices with Galileo and BeiDou came under a repeater of little gain. Some fixes claimed at most two wrong peers, where seven were. No bound broke.

**Cause:** Three seconds after the repeater began, three of its devices still had places 70 to 100 m from the antenna, near their old ones. Their grids had lost the signal in some directions, so those places had no level.
The test still counted them as on the layout and far from the antenna, and found no five.

**Fix:** Without GPS, a place that has no level clears nobody. Two places count as two signals only if both windows have told their main peaks.

**Test:** `FiveApart.PlacesThatMayOnlyEchoTheirAims…`.

**What failed:** Asking only for main peaks, as the tester proposed, left seed 363261 of `repeater_excluded_too_soon` with false claims: the satellites that remain do show main peaks.
Asking for them before a place may clear anybody took a sound crowd at 22 to 27 dB-Hz from 97% good fixes to 30%.

**Left:** Step 4 of the test is still a margin, and passes a group under an antenna in up to one epoch of 200. No change of it was tried.
