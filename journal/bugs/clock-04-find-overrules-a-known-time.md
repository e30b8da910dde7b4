# A find threw away a time that the signal had given

**Found by:** The regression `one_subframe_off`, which had 19 explained lines of the 20 that it needs after the cold search was widened.

**Cause:** Four satellites give no fix, so their lock is never proven and the search goes on. With a reflection among them, it found a better fit 6 s away. The device moved there, lost the time that two subframes had shown, and fell silent.

**Fix:** While the own signal is clear and the time is known, a find that is over 0.4 s away is not tried.

**Test:** That regression, unchanged.
