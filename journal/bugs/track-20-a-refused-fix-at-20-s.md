# A device refused one fix that it gives alone

**Found by:** the developer `track`, a model, in the hunt.

**How it showed:** Seed 7200011 of `canopy hunt` refuses one fix at 20 s, on an ordinary link. Two seeds from 7100000 on were worse than alone on thin links.

**Cause:** The seed did not reproduce, since its options were not recorded. Two other runs had the same symptom from [a pool's wrong rate](seeds-worse-than-alone.md#a-pools-wrong-rate), which is mended.

**Test:** The regression `late_unicasts`, on its other seed.
