# One far device cleared a repeater's knot

**Found by:** `regressions/shared_repeaters/repeater_over_a_tower`, once new times of ranging had redrawn its noise.

**How it showed:** In one second, a device claimed at most 6 wrong peers and had pooled 14. Its error was 0.27 of its bound.

**Cause:** The tower's ranges were loose, so its devices' places were *vague*, though their signals were sharp and all one antenna's. Vague places are cleared if they follow the layout together better than they fit one place.
One of them was a sound device 230 m away, which made one place fit badly. The count of peers near an antenna looks only at the sharp places.

**Fix:** Strong, vague peers that agree on one place are not cleared if they are more than a fifth.

**Test:** That regression, on its own seed. No hunt was aimed at the mend.

**Left:** A knot of up to a fifth, or a faint one, still shares the fifth with other faults.
