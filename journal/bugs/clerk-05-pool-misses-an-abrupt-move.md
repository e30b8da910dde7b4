# `canopy pool` missed a weak receiver that was moved unseen

**Found by:** the tester `clerk`, a model.

**How it showed:** A surveyed receiver without sensors was driven off at once, or while it was covered. Its fixes stayed at the mark, up to 505 m off with a bound of 150 m.

**Cause:** [The check for a stray](warden-02-pool-ties-a-walker-to-its-mark.md) needs the signal's place elsewhere. The receiver looks only near its mark, so it had none.

**Fix:** A receiver whose signal is gone for five seconds counts as unchecked. Its bounds then allow for any place within `position_limit_m`, and `pool` says so.

**Test:** `SignalPlace.VouchesForNoAntenna…` tests the new rule alone. The tester's two cases went from 4 and 2 fixes outside their bounds to none, and a standing receiver at 14 dB-Hz stays checked.

**Cost:** One fade of five seconds widens that receiver's bounds for the whole trial. Its fixes still stay at the mark, inside those bounds.
