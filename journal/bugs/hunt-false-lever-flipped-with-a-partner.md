# A walker was flipped together with its partner

**Found by:** `canopy hunt`, on seed 108308.

**How it showed:** A lever was off by 129 m, where 115 to 127 m were claimed. The fix's bound held.

**Cause:** The device had four ranging partners. Three lay within a few metres of one line, and the layout had mirrored the device in it together with the fourth. Its own other places held that partner still, and the search for folds found the pair only in some epochs.
Its sky position, under echoes of 20 dB, was too vague to object.

**Fix:** A device with up to five partners, of whom one may be wrong, also allows for each mirror image that only one partner speaks against.

**Test:** `regressions/geometry/walker_flipped_with_its_partner`. The hunt's own file had the false claim in the build before this fix, and not in the one with it. Any change that redraws the noise can hide it.

**Cost:** None showed on three neighbouring seeds.

**What failed:** The first rule let each range change by one blocked path's excess, 5.6 m here. The true flip changed one by 6.6 m, since the partners had bent too.

**Left:** The searches are still not exhaustive. The false `sound_lever` of [another entry](a-find-at-rest-gave-a-walker-a-ride.md) was not reproduced, so it is not known to be this bug.
