# A room beside a repeater refused its own sound signal

**Found by:** the project's own search, as an open scenario.

**How it showed:** Six strong devices stood 132 m from a hall under a wide repeater, and lost 161 of their 162 solo fixes.

**Cause:** Once a repeater was seen, every strong signal counted as displaced, wherever it lay.

**Fix:** Every strong signal is still a suspect, but only one that agrees with the median of the antenna's places is refused. The others
give fixes with a wide bound.

**Test:** `shared_repeaters/sound_signal_stays_suspect.toml`, against `--solo`.

**Cost:** Those fixes have a bound of 10 km.

**What failed:** Refusing a signal that agrees with any one of the antenna's places won back only about a third of the fixes, since echoes
scatter those places.
