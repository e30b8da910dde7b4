# A crowd states 10 km for one second, five seconds into a fade

**Found by:** `WideRepeater.IsNotSuspectedInACrowdThatFades`, once a new search had changed its noise. Its seeds gave 98.1 and 96.8%, and it asks for 99%.

**A wrong guess:** We first took it for noise at the limit of the repeater's test, since no sound change of the odds or their threshold was enough. For a few commits the test's floor was an expected failure.
But both seeds failed in the fifth or sixth second of the fade, with whole windows, and some places had deviations of 30 m where their neighbours had 8.

**Cause:** A grid's levels take seconds to follow a fade. While the grid has under half of the power that they expect, it gives no place, and the test reads it again at its present power.
When the levels have come down to about twice the power, the grid does give a place, but by GPS alone or without half of its satellites. The test then used that vague place.

**Fix:** While most grids have under two thirds of their expected power, the test reads every grid at its present power. As before, that takes a grid in which most satellites show.

**Figures:** Of seeds 1 to 16, four were under 99%, and the worst had 92.9%. Now fifteen have 100%, and one has 99.4%.

**Test:** That test, unchanged.
