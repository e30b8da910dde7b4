# Without GPS, grids that echoed their aims excluded a repeater

**Found by:** the tester `auditor`, a model.

**How it showed:** Eight of 13 devices with Galileo and BeiDou came under a repeater of little gain. Some fixes claimed at most two wrong peers, where seven were. No bound broke.

**Cause:** Three seconds after the repeater began, three of its devices still had places 70 to 100 m from the antenna, near their old ones. Their grids had lost the signal in some directions, so those places had no level.
The test still counted them as on the layout and far from the antenna, and found no five.

**Fix:** Without GPS, a place clears nobody unless it has a level and, if it is strong, its window has told most main peaks from the side peaks. Two places count as two signals only if both windows have.

**Test:** `FiveApart.PlacesThatMayOnlyEchoTheirAims…`. On real daemons, the form of the fix before its last step had no false claim in 3,970 fixes.

**Cost:** A sound crowd of 16 with Galileo and BeiDou at 22 to 27 dB-Hz fell from 97% good fixes to 30%, on one sky, with faint grids held to the same rule. At 33 dB-Hz and more it lost none.

**What failed:** Asking only for main peaks, as the tester proposed, left seed 363261 of `repeater_excluded_too_soon` with false claims: the satellites that remain do show main peaks.
To spare that cost I then let any place with a level clear others. Seed 363259 had one false claim again, by three grids that kept their old places and a level.
Asking main peaks of faint grids too halved the availability of faint followers with Galileo alone, so they are still taken at their word.

**Left:** Step 4 of the test is still a margin, and passes a group under an antenna in up to one epoch of 200. No change of it was tried.
