# A ride in a tunnel took back most of a jump

**Found by:** the tester `bounds`, a model.

**How it showed:** A signal jumped 420 m west while a train went 330 m east unseen. The step of 90 m raised no latch, and the bound broke
3.8 times over.

**Cause:** The track took a short step for proof that there had been no jump. That is false after any loss of the signal.

**Fix:** The step, its noise and the fastest unseen ride must together stay under 400 m. See [the
design](../position/rides-that-nothing-shows.md).

**Test:** `liars/ride_takes_back_a_jump.toml` and `OwnSignalTest.ALongLossOfTheSignalMayHideAJumpWhereverTheSignalAndTheAssistanceComeBack`.

**Cost:** A loss of about four seconds raises the latch of a device that has not moved at all.

**What failed:** Counting every epoch without a place as blind latched weak devices with GPS alone, whose signal was there but proved no
lock. `late_unicasts` then had 1.45 times its solo bound. Windows in which most satellites show now count for 22 m.
