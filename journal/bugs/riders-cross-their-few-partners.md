# Riders under a repeater cross their few partners

This bug is narrowed, and still open.

**Found by** drawing 400 scenarios like that of [the folded edge](riders-fold-the-edge-of-a-crowd.md), with rides of 30 to 70 m. About a third had eight sessions. In 12 of those, and in no other, the lever was false from 10 s after the ride, by up to 3.07 times.

**Cause.** A radio keeps the partners that still answer. After a ride these are the ones half way, which lie near a line and are as far away as before. So nobody falls silent, and no range changes for long.
The antenna's sky position confirms the old place, so the ranges to the lost partners stay in use, and they rule the true place out. The strict bound doubted the own signal, and still rested on ranges that only this signal vouched for.

**Fix.** `layout/hidden_ride` tries 100 rides in each epoch. For each it grows a set of riders among the devices at the own antenna, and scores the newest range of each pair that the ride would part.
It fits the best ride without the riders' sky positions and older ranges, and the strict bound allows for that layout. The layout itself does not change, so neither does the sound geometry.

## What was tried

The first column is of the 12 failing scenarios, and the second of 200 others with six or eight sessions. The last is the share of seconds that allow a good fix in `shop` on six sessions, without a fault, over three seeds.

| Design | Still false | Of 200 | Good |
|---|---|---|---|
| Before | 9, after the folded edge's fix | 19 | 73.6% |
| A dispute once two pairs are suddenly too short | 9. A slow ride shortens too little in an epoch | | |
| Rebuild without the own antenna and its old ranges, in every epoch | 6, or 4 with its partners' partners. It often finds the same side again | | 71.2% |
| Search for the ride | 6. In some epochs it misses a rider, and the fit is then poor | | 70.8% |
| And fit the last epoch's ride again, and dispute the riders of one that fits better | 0 | 2 | 69.8% |
| The same without the dispute | 1 | 3 | |
| **Without the dispute, and a better fit counts for five more epochs** | 0 | 0 | 69.8% |

The dispute was dropped because lasting excesses make a ride fit better in sound crowds too. It came in 3% of the epochs of `tall-library`, and took about 7 points of its sound rate.
The search adds about 0.5 to 1 ms to a device-second, on radios with few sessions alone.

The chosen design had been made on those 200. **On 240 new ones, 3 still had a false lever,** for one or two epochs and by up to 2.39 times.

## Rejected: a silence that costs no guides

With Wi-Fi's errors, a sound shopper in `life/mall` counts as deserted in a fifth of its epochs, and its sky position is disputed in a third. These are sound rates on two seeds of each shortened scenario, from 18 s.

| | `tall-library` | `mall`, Wi-Fi | `commute`, Wi-Fi |
|---|---|---|---|
| eae28779 | 70.3, 75.3 | 79.4, 64.1 | 95.3, 93.1 |
| With the search | 73.3, 76.2 | 76.6, 64.2 | 94.5, 92.3 |
| A silence disputes only if no three others have answered in the last second | 73.4, 77.8 | 76.9, 72.0 | 91.8, 92.8 |
| No dispute at all, as a ceiling | 76.2, 77.5 | 84.1, 76.3 | |

The narrower rule had a false lever in 3 of the 212 scenarios above, for none, so it was reverted. Its commit is "Let a silence cost no guides while other partners answer". The ceiling could be had safely from a second layout, which only the sound bounds use and no dispute touches.

## What is left

Up to 8 s after the ride, the ranges from before it still count against it. In 10 of 440 scenarios a rider was then outside its lever's bound and the ride's reach together, by up to 1.44 times.
A search that counts only the last 2 s, and widens the ride's reach, should end that. A fix's bound also has the signal's part, and no run of whole receivers has tried these scenarios.

**Tests:** `HiddenRide.OldRangesDoNotRuleOutTheFarSideOfFewPartners`, and the expected failure `HiddenRide.OpenNorDoRangesFromJustBeforeTheRide`.
