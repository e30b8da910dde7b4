# The errors beside a ride

## The problem

The level of `ride` was its reach plus the whole ellipse of a plain fit, at the risk of 4e-3 that the ride's prior leaves. Under [Lima's sky](ledger-of-the-lines.md) that ellipse reached 24 m, where a temperate one has 15.
The difference is the calm ionosphere, whose slope to the north has a deviation of about 7 m of position there.

## Options

Each fix of the metro's lines was bounded in all three ways, from 30 to 100 s in Lima and for a shorter time on a temperate sky.

| | Median in Lima | Good fixes | Median, temperate | Good fixes |
|---|---|---|---|---|
| The plain fit's ellipse | 25.2 m | 57.8% | 15.0 m | 77.9% |
| Only the error along the ride | 23.9 m | 64.3% | 13.7 m | 79.9% |
| That, about a fit that estimates the ionosphere | 15.2 m | 78.4% | 13.2 m | 80.1% |

**Along the ride.** The errors do not choose a ride's heading. So only their part along it adds to the reach in full, and only with one sign. By Rice's distribution the part across it raises that chance by at most the root of the level over the reach.
That is 2.8 deviations for 3.3. The tropical ellipse is long, and had only 2.95. An ambiguity of the layout keeps its risk, since the chance that a wrong minimum leads by Δ is a one-sided tail at √(2Δ).

**The ionosphere.** The level is now about a second solution, which estimates the level and both slopes with their calm deviations. Its distance from the fix counts in full, as in every other hypothesis.
On paper I had expected 2 m, since I took the ranges to show the slope to 8 m. They show it to about 4 m, and the two solutions lie 1.5 m apart.

The simulator's calm sky has no slope beyond its model's. Where the slope is as large as the bound assumes, the two solutions lie about 5 m apart on paper, and the gain is smaller by that.
Moving the fix itself would keep the whole gain there, and was not tried. The vertical level is as it was.

## Not taken

| Option | Why |
|---|---|
| Give the ride more of the fix's risk. Half of the lasting threats' would cost them 2%, and gain a fifth here | A ride at the worst moment would break its bound five times as often |
| Give the vertical bound's share to the horizontal one, since no ride attains both | It gains 1 m, and doubles that chance for a level ride |
| The smaller of the two fits' levels | It splits the risk. The fit weighs the ranges by the variance that the level rests on, so in a harsh venue it tends to the plain one anyway |
| The same fit for the lasting threats | It would take a tropical sound bound from 45 m to about the storm's level. That wins no good fix on the lines, and rests on a plane at 5.9 deviations |

## Limits

As before, this level leaves out no satellite. A reflection moves the new solution more than it did the plain one.
`BesideRide.*` draws rides and slopes at the stated variances, and counts the misses. [The ledger](ledger-of-the-lines.md#checks) has the hunts.
