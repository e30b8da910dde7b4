# A false lever under a repeater and a partition

**Found by:** The regression tests, after the fixes of the census and of multicast.

**How it showed:** `repeater_over_part_of_a_lossy_crowd` with GPS alone has one lever that is off by 159 m where it claims 142 m.
No bound breaks. Of 40 seeds only the file's own fails, and none does at 1bf3a5d.

**Cause:** Not traced. It may be the false lever of `lever_beside_liars`, or new.

**Fix:** None yet. That run of the regression is marked as open.

**Test:** `open/repeater_over_part_of_a_lossy_crowd_own_seed.toml`.

**What failed:** Nothing has been tried.
