# A sound device beside a repeater lost single fixes

**Found by:** the regression `shared_repeaters/sound_signal_stays_suspect.toml`, whose failing run changed with each change of the devices' random draws.

**How it showed:** A strong device 130 m from a wide repeater gave `own_signal_suspect` for one second, between fixes with a true bound of 10 km.

**Cause:** One epoch in which its signal agreed with the antenna's place, or could not be compared with it, was enough for a refusal. Which of the two it was here was not traced.

**Fix:** The refusal needs three such epochs in a row. The confidence still falls in the first.

**Test:** That regression, against `--solo`.

**Cost:** A device under a seen repeater gives two more fixes, with wide bounds. They take the run `other_seed` of `seven_under_one_repeater` past its least number of fixes.

**What failed:** Nothing was tried and dropped.
