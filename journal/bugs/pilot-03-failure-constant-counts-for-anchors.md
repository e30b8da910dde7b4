# A driver's constant for a failed exchange counted for anchors

**Found by:** the tester `pilot`, a model.

**How it showed:** A third of a lone device's exchanges with six anchors failed, and its driver wrote -2, 0.1, 1 or -10 for them. Under a spoofer, its fixes then left `bound_h_m`.

**Cause:** Anchors' results leave the readings before the [guard for peers](tally-01-failed-ranges-as-zero.md#other-constants) sees them. That guard also needed eight results from three peers, and no true distance near the constant.

**Fix:** Anchors have the guard too. It now doubts a distance that looks like a constant until the same peer's last other distance is within 3 m of it. Such a distance is one of up to 2 m with at most three decimals.
From a radio with fine steps, it is also a whole number, or one that another peer has just had. A range that is left out only widens a bound, so doubt is safe.

The distances of a survey in `canopy pool` are true constants, and pass. The older guard dropped them where one antenna was equally far from three others.

**Tests:** `Anchoring.ADriversFailureValueIsNoRange` and `FailureValue.*`.

**Cost:** Two radios within 2 m lose their first range, and each range that comes over 64 results after their last. A pair whose distance never changes by a digit, and looks like a constant, has no ranges.
Stolen anchors that all read 0.1 m are `too_few`, where they were `inconsistent`. `Anchoring.Open…` keeps that input.

**Left:** One result with a fraction and over 2 m looks like any measurement, and so does its repeat for one peer, since a steady radio gives that too. `FailureValue.Open…` shows it, and [four cures failed](failure-constant-with-a-fraction.md).
