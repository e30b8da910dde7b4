# A second without a place of its own made a faint device forget its track

**Found by:** the regression `late_unicasts` with GPS alone. Longer integration had narrowed a faint device's solo bound from about 750 to 230 m, and its pooled bound was now a median of 1.30 times that.

**Cause:** among ten neighbours that cannot object, an epoch without an own place may hide a jump. The bound then fell back to the link's reach, though an epoch with a merely vague place rests on the signal's track.

**Fix:** while nothing else is in doubt, such an epoch rests on the track too, widened by any ride since the last sighting. The audit checks that region as the claim `signal_track`.
That alone changed nothing. While the own signal is in doubt, the case that it is sound was bounded without it too, to save CPU. It now takes the own grid if the peers alone give over twice the remembered region.

**Left:** most of that device's excess has another cause. It lost its place for five seconds, after which no receiver could exclude a jump. So the test passes by a thin margin.
