# At the default limit of 3 km, a strong device rested on a false lock

**Found by** the tester `bounds`, a model.

**How it showed.** Three or four of 25 lone devices under an open sky said `bound_too_wide` for minutes.

**Cause.** The first round ran before the first reading of the barometer, at the assistance's height. The search is flat, so it lined up some satellites at a false place.
Any solution with five ranges then ended the search for good, though it gave no fix.

**Fix.** A round is discarded if the barometer has since moved the height by over 600 m. A lock that lacks satellites and has never given a fix is searched again now and then.

**Test.** `StartUnderAnOpenSky.NoDeviceRestsOnAFalseLockAtTheDefaultLimit`.

**Cost.** One quick round in four epochs while solutions give no fix. Over six skies of 25 devices and 30 s, the mean time to the first fix fell from 6.4 to 5.5 s,
and the devices without any from 5 to 0.

**What failed.** Searching again was not enough by itself. It found the true place within seconds, but a few devices then gave `bound_too_wide` for 20 s more, with 23 satellites.
The own signal's doubt was open, probably since the move from the false place passes for a jump. That was not traced, and one device of the 150 still waits over 15 s.
