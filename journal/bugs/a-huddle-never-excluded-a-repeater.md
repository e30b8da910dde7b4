# A huddle never excluded a repeater

**Found by:** the figures beside the last release.

**How it showed:** `life/stragglers` fell from 90.5 to 10.6% good fixes once [five unheard neighbours always counted](known-55-unlisted-fifth.md).

**Cause:** A layout counted as proven only if two of its devices stood 56 m apart, which is rare among sixteen in a room of 60 m. The rule guards against pilots' side peaks, which can echo each device's aim just after a repeater begins.

**Fix:** 466f8682. GPS has no side peaks. A huddle now passes if the slope of its places by GPS over the layout is three deviations above zero. The odds at 4e-9 are still required.

**Test:** `ProveLayout.TakesAHuddle…`. The expected failure in `Guests.ThatOutnumber…` now holds.

**Result:** 43.8% over the same eight skies, and 22% under the worst. Twenty with one replacement a minute went from 16 to 50% on one seed.

**The search:** In 120 runs a repeater began over 12 to 24 devices at 12 to 33 dB-Hz, in rooms of 30 to 54 m. Its antenna was 0 to 300 m away and added 0 to 20 dB. Half of the crowds rode off as it began, and a third had GPS alone or no GPS.
No fix was wrong, covered or not, and none had a bound under 2 km after the window in which it began. Nor in 40 more runs with [the second try](one-vague-place-drowned-a-layout.md).

**What is left:** In 37% of the seconds the odds or the slope fall short, and in 13% the bound for a ride is over 75 m. Odds that add up over epochs would not be true, since a repeater may begin unseen and hide a ride.
`life/mall` is not affected: the ride sets 93% of its wide bounds.
