# A wrong clock rate shortened ranges

**Found by:** the tester `bounds`, a model.

**How it showed:** Oscillators stepped by 100 ppm beside one strong peer, and 5 of 430 claims of the lever were false.

**Cause:** A peer's reach rests on the rule that no fault shortens a range. But the peer times its turnaround on its own oscillator, and the asker
corrects by the rate that it last measured, which is none at first. 100 ppm of 1 ms is 15 m.

**Fix:** Each range with timestamps lengthens the reach by what the two rates' whole difference does in 1 ms. While either clock is unknown, and until
4 s after a jump, it takes the 200 ppm by which two oscillators can differ.

**Test:** `regressions/clocks/frequency_step_shortens_ranges`.

**Cost:** A reach grows by at most 0.6 m a hop between TCXOs, and by 30 m for some seconds after a jump. Only devices that have no layout feel that.

**What failed:** Adding the doubt to each range's variance was not taken. The solver does not know what the asker corrected by, so it would have to weaken
every range between cheap oscillators for good. Timestamps that a device knows to be foreign give no rate, and their radio must correct it.
