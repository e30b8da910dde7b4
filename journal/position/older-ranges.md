# Older ranges for a device with few partners

All figures are from correlator outputs in virtual time.

## The problem

In `radios/short-ranging` a device has five partners, and seven peers may be wrong. I first looked for slack in the bound, by solving each epoch again without one of its
allowances. These are the shares of levers whose level was under 62 m, which a good fix needs, on three seeds:

| Partners | Share of devices | As it was | No blocked pairs | No biases of peers | Wrong peers keep their sky | The own sky counts |
|---|---|---|---|---|---|---|
| Up to 3 | 27% | 0% | 0% | 0% | 0% | 0% |
| 4 | 19% | 6% | 10% | 12% | 16% | 20% |
| 5 | 20% | 26% | 40% | 39% | 48% | 46% |
| 6 and 7 | 28% | 52% | 65% | 64% | 69% | 68% |
| All | | 26% | 33% | 33% | 38% | 37% |

Every column but the first is unsound, and none is worth as much as one more partner.

| Idea | Why it was not built |
|---|---|
| Discs about partners, or paths of ranges to peers with sound sky positions | The partners are as loose as the device. A lens of 30 m about places that are open by 75 m is no good fix. |
| Intersect the geometry's region with the own grid's | It holds only if the own signal is sound. The hypothesis that it is not has the wider level, and has no use of the own grid. |
| A prior on the three blocked pairs in place of leaving them out | At the envelope's mean excess of 15 m, the prior's deviation is 42 m. |
| Take a failed exchange as proof that a peer is far | It is true in the simulated world, and false in a building. |

## The choice

The survey kept a device's 64 newest rangings for up to 11 s. With five partners and 16 rangings a second, those were four seconds of the same five pairs. Walkers meet a new partner
about every 12 s, so time gives what the bound could not.

| Kept | `short-ranging`, 3 seeds | `five-riders`, 8 seeds |
|---|---|---|
| As it was | 37.5% | 87.7% |
| One older ranging for each pair and 2 s, for 11 s | 45.3% | 88.9% |
| For 20 s | 46.2% | 89.9% |
| For 30 s | 48.6% | |
| For 25 s, with a climb as noise and not as a reason to drop a ranging | 49.5% | 89.5% |
| That, with the search for other minima weighing each ranging by its noise (chosen) | 52.0% | 89.7% |

The count of rangings is unchanged, so the cost is too. One seed's rate moves by up to 10 points when a layout takes another fold, so only the first step is beyond doubt.

A first trial gave 55%, but took the error of each step for new noise. A heading is wrong in the same way for a minute. Making each step's variance five times larger cost the whole gain.
Adding up the effect of each device's heading and scale on the lever is exact, and cost 1.5 points.

The longer window at first broke a regression. Six deaf riders left ranging reach, and their old ranges held them at the platform for 25 s, 495 m from where they were. The
ride's reach covered that, but the lever's claim was false. Old ranges now count only among devices that recent ones still join.

I expected to lose by cutting a suspect device's ranges to 6 s. Without the cut, one seed fell from 58 to 41%.
