# What is left to narrow in the signal's levels

Figures are on correlator signal, from 27 s into runs of 60 to 90 s, on skies 1001 to 1008 or the first few of them. We recorded the evidence of
every fourth fix and bounded it again, so that a trial took seconds.

## The problem

Several scenarios missed their good-fix rate by a few points, with median bounds just under or over 75 m. We switched off one term at a time.
These are median horizontal bounds, with the share of bounds within 75 m.

| Switched off | `station` | `third-of-sky` | `five-riders` | `terminal-on-wifi` | `abyss` |
|---|---|---|---|---|---|
| Nothing | 27.1 m | 59.0 m, 83% | 54.8 m, 85% | 54.2 m, 86% | 69.4 m, 82% |
| The geometry | 20.8 | 53.5, 89% | 32.2, 99% | 30.4, 97% | 63.3, 97% |
| Wrong peers in the signal | 27.0 | 52.3, 89% | 54.6, 85% | 49.0, 90% | 68.9, 87% |
| The ride | 24.4 | 58.3, 84% | 54.6, 86% | 53.9, 86% | 61.6, 90% |
| Doubt of the venue's variance | 27.1 | 48.8, 97% | 54.3, 85% | 53.9, 86% | 69.2, 84% |

The name of a hypothesis had misled us. `terminal-on-wifi` lost its seconds to `satellites`, and we looked for a fault in the pool's ranges. That level
was the own grid's. The geometry had made the pool's level wider still, and the output names the narrower of the two. So a lone device's level matters
in a crowd, wherever the geometry is loose.

## The rule for an unknown variance

We integrated the chance that a Gaussian error leaves the likelihood-ratio region. Its fixed cost of three times the risk was wrong both ways. In a mild
venue it used a third of the risk or less. At the envelope's edge it used twice the risk with 4 degrees of freedom, and 1.1 times with 19.

| Design | `third-of-sky` | `abyss` | 11 satellites under half a sky | Keeps its risk |
|---|---|---|---|---|
| The likelihood ratio at a third of the risk | 83% | 82% | About 140 m | Not with few residuals |
| Student's region or the envelope's, whichever is smaller (`b17fc52`) | 87% | 86% | About 230 m | Yes |
| Whichever of those, and of the envelope alone, suits a typical venue (chosen, `31c4cf0`) | The same rule as the second | The same | About 145 m | Yes |

We chose the second design for its simple proof, and had tried it only on scenarios with many satellites. A regression under half a sky then lost its fixes.
With few residuals, Student's region spends its share of the risk on small errors beside tiny residuals, where the likelihood ratio spreads it evenly. The
third design gives the likelihood ratio the cost that its degrees of freedom need. `quantiles_test.cpp` integrates the risk of each rule.

A part of the gain comes from treating noise as known whenever ten epochs have averaged it. It used to be done only where noise was a quarter of the residuals.
Taking 75% of the stated noise as certain, in place of 60%, would add half a point, and leave no margin on the model.

That subtraction had a hole. The stated noise of a strong signal can be twice the true one, and nothing was then left of the residuals. With five degrees of freedom the level
follows the logarithm of what is left, so one device stated 66 m with one part of its signal and 120 m with two. A quarter of the residuals now always counts as lasting.

## A lone device's weights

A lone device's level was 17 times its deviation. It cannot compare peaks with peers, so each range had the envelope's 48 m of echoes, times a factor for
fading. Beside that the noise did not count, and the fit trusted a GPS range with 20 m of noise more than a pilot with 11 m. The GPS residuals then set the
measured variance for all.

| Step | Lone level at 15 to 20 dB-Hz | `five-riders` |
|---|---|---|
| The envelope's weights | 90 m | 85% |
| The expected echoes in the weights, and the rest left to the residuals | 81 m | 91%, with concurrent changes to the geometry |
| The test of a true lock weighs each residual by its own variance | 76 m | 91% |
| The floor of a typical venue takes the least noise, as the rule does | 71 m | 92% |

Offline, on one geometry, the weights and the floor were worth five points of `five-riders`. Dropping the typical echoes from the floor too gave 2 m, and we left
them in: a walker who stops has larger echoes than the memory shows. In 52,000 lone fixes in six kinds of venue, with two reflections of 15 to 60 m, one in a thousand
passed 0.34 of its bound before and 0.36 after. The first version used these weights for any number of ranges. With under 14 the residuals cannot exclude the envelope's echoes,
and the envelope's own weights are then better.

## A lock that is nearly proven

The test of a true lock was a cliff. Residuals at odds of 200,000, where a million are asked, gave every pilot 155 m of deviation, and a narrow sky no bound at all.
A false lock is rare at such odds too, so the variance now grows with the shortfall. A regression with 11 satellites and two reflections went from 11 fixes to 39.
We first tried to limit the variance by the number of pilots, since few of them cannot move a position by 5.9 deviations. That gave 14. We also weighed carrying a proof over
from the last epoch, and did not build it: one lucky epoch would then vouch for a false lock for as long as that lasts.

## Where that left the targets

These are whole runs on skies that no trial had used, from 2001 on.

| Scenario | Skies | Good fixes | Median bounds |
|---|---|---|---|
| `station`, 75 s | 8 | 99.96% | 24 and 60 m |
| `five-riders` | 16 | 98.3% | 50 m |
| `third-of-sky` | 16 | 83.4% | 49 m |
| `terminal-on-wifi` | 4 | 94.9% | 42 and 47 m in its two halls |
| `abyss`, 100 s | 8 | 80.4%, and 40% under the worst sky | 66 m |

Much of the gain of `five-riders` and `terminal-on-wifi` is the geometry's. `third-of-sky` misses 85%. Three of those skies leave 13 to 15 satellites, and start with levels of
114 to 208 m. Two wrong satellites and an unknown variance leave them too few residuals, and no narrowing of a few percent reaches them.

## The station's vertical bound

It is 54 m on the skies of the trials, against a target of 50: 24 m from the ranges, 2 from the ionosphere, 6 from the wrong peers and 22 from a height that the barometers may hide. The hidden height is a
square root of a range's error, and is covered by a tangent. Moving the tangent from 2 deviations to 3 gave 1.4 m, with no false claim in 233 scenarios. We left it, because it also
takes a sixth off a claim that the hunts bring to 0.84, and that is known to fall short in some layouts. The remaining way is to use every range across the cut, and not only the best.

## What is the envelope's price

`separation_bench` now draws excess paths that wander, and feeds the memory of the residuals. These are errors over their bounds.

| Arguments | One in 10,000 passes | 100,000 | A million |
|---|---|---|---|
| `16 3 0.67 10 2 1 3000000`: a third of the sky, at the envelope's edge | 0.65 | 0.73 | 0.81 |
| `9 1 1 4 3 1 3000000`: GPS alone, at its edge | 0.66 | 0.74 | 0.83 |
| `26 3 1 5 2 60 600000`: a venue half as harsh, with memory | 0.57 | 0.65 | |
| `16 3 0.67 5 2 60 1000000` | 0.54 | 0.60 | 0.67 |

At 0.08 a decade, the edge reaches 0.9 at the risk of 1e-7. We therefore stopped, and left these:

- **A one-sided tail for each faulted hypothesis,** as ARAIM takes it, is worth 2.5%. Excess paths are skewed, so nearly all of their risk is on one side already.
- **The wrong peers' pull.** Leaving out the fifth that pulls hardest moves the solution by 0.32 of one device's deviation. No estimator does better: two Gaussians that far to
  either side of a point can be made alike by changing a fifth of the samples.
- **One set of wrong peers for the signal and the geometry.** It cannot win more than the smaller of their two terms. By the first table that is 0.1 m in `station`, 0.2 m in
  `five-riders` and at most 5 m in the others, of which we expect under half. It would cost a solution of the layout for each of twelve sets.
- **Excluding `time_step` by the data bits.** It set under 0.3% of the bounds over 75 m in every scenario here, GPS alone included. Knowing the time to 1 ms in place of 12 is worth
  more, 1 to 2.5 m with GPS alone.
- **A bound for the blend of the own position and the pool's.** If their errors were independent it would be a fifth narrower in loose geometries. The layout is turned by the same
  sky positions, so they are not.
- **The remembered place for a sound signal.** It is often narrower than both levels. But it follows the assistance, which the envelope lets fail during a ride of a sound device.
