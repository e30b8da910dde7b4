# A pool without barometers was taken to be flat

**Found by:** the tester `outputs`, a model.

**How it showed:** Two weak devices stood 55 m above a hall, and nobody had a barometer. They got the hall's height, and stated 8.5 m for an error of 53 m.

**Cause:** A missing height became a difference of zero, which `HeightBound::expected_m2` read as two barometers that agree. The bound did not trust it.

**Fix:** Where either barometer is missing, the difference is expected to be spread evenly over what the ranges allow.
The flat layout also takes that height for distance, which put a third of those devices' fixes beyond `radius95_m`. The expected horizontal error now
has a part along the lever, spread evenly within the offset of the lever's bound.

**Test:** `HeightBound.ExpectsTheHeightThatRangesAllowWhereABarometerIsMissing` and `HeightBound.WithoutBarometers...`. In the second, the error was within
two expected deviations in 20 of 144 epochs, and is in over 90%.

**Cost:** `height95_m` is tens of metres in a pool without barometers, also where it is in truth flat. The height itself is no better than before. What the horizontal part
costs a flat pool without barometers was not measured.

**What failed:** Blending the own signal's height with the pool's would narrow it. That was not built.
