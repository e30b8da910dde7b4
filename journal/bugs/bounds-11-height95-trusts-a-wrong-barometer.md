# `height95_m` trusted a barometer that was 35 m off

**Found by:** the tester `bounds`, a model.

**How it showed:** With barometers 35 m too high, a third of the heights were within `height95_m`.

**Cause:** The prior of the bias was kept whole up to four deviations from the satellites' height, and dropped whole beyond. A disagreement of two to
four deviations widened nothing.

**Fix:** The bias is a mixture of a sound barometer and a wrong one, weighed by that disagreement. The likelier gives the bias and the weight, and the mixture's 95% radius gives the stated error.

That left an offset of 15 to 25 m, which looks sound. So `height95_m` now also reaches over the satellites' own height and its error, and rests on no barometer.

**Test:** `BarometerBias.AllowsForABarometerThatIsWrongByAFewDeviations` and the two tests `LikelyError.AllowsForABarometer...`.

**Cost:** The case now holds for 92% of its fixes, with a median `height95_m` of 20 m. With a sound barometer and a reference it rose from 2.4 to about
3 m, and the error stayed at 0.8 m. The second fix took `height95_m` of six devices at 20 to 25 dB-Hz beside a sound reference from 4.8 to 12.1 m, for an error of 1 m.
`sigma_enu_m` stayed at 2.4 m. With offsets of 15, -20 and 25 m all heights are within it, where 89 to 97% were.

**What failed:** With 4% of barometers wrong, on a scale of 40 m, and the mixture's mean as the bias, 80% held at 35 m, but only 31% at 15 m beside a
reference. A larger share would have moved sound heights too, so the doubt was parted from the weight. No rule can hold 95% for each offset apart and still gain from a sound barometer, since an offset of two deviations looks sound.
