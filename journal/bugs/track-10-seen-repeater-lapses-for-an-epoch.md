# A seen repeater lapses for one epoch (open)

**Found by:** the regression `shared_repeaters/sound_signal_stays_suspect.toml`, once other changes had moved its random draws.

**How it shows:** 27 devices are under one repeater on a crowded channel. In one epoch two devices claim at most 8 and 9 wrong peers, and have 9 and 10. No bound breaks.

**Cause:** At both devices the state goes from Seen to Possible and back. In that epoch only 2 of 15 and 3 of 17 signals are suspects, where nearly all are before and after. Which test ends the state Seen was not traced.

**Fix:** None yet. One to try: in `RepeaterWatch::observe`, end the state Seen only on a proof or after three epochs, as the state Possible ends.

**Test:** `open/sound_signal_stays_suspect_other_systems.toml`.

**What failed:** Nothing was tried.
