# A layout whose range errors last

## The problem

On six or eight sessions a device has five to seven partners, and the sound bound passed 75 m in a quarter to a half of the seconds.
To learn why, every call of each device's `Neighbourhood` was recorded in one run of each scenario (seed 401, correlator signal, cut to 17 to 60 s), and replayed offline with the terms traced.
A formula from the recorded levels of the signal gave the sound rate to within about 3 points, and 5 in `racecourse`. Figures here are of such replays, on a third of the devices, unless they say otherwise. Two points are noise.

| Sound rate | `tall-library` | `ferry-terminal` | `office-block` | `turnstiles` | `racecourse` | `arcade` | `mall`, Wi-Fi | `commute`, Wi-Fi |
|---|---|---|---|---|---|---|---|---|
| As it was, all devices | 76 | 84 | 70 | 91 | 41 | 76 | 54 | 62 |
| With no geometry term | 96 | 94 | 84 | 98 | 83 | 77 | 92 | 89 |

The last two have `ranging.errors = "wifi"` and eight sessions. `arcade` loses its seconds to devices without any pool. In `racecourse` the signal alone takes 60 m, and the ride and its signal as much.

In the lost seconds the lever really erred by 5 to 11 m, which is worse than the own sky position. So the estimate was at fault as well as the bound.

## What each change gains

| Sound rate, and the lever's median error in metres | `tall-library` | `ferry-terminal` | `turnstiles` | `mall`, Wi-Fi | `commute`, Wi-Fi |
|---|---|---|---|---|---|
| Before | 75.9, 6.0 | 86.4, 4.4 | 89.2, 1.6 | 50.0, 9.4 | 59.0, 9.4 |
| 1. The pool's sky is kept, and the own counts against folds | 81.4, 6.0 | 89.3, 4.4 | 91.7, 1.6 | 58.2, 9.4 | 62.6, 9.4 |
| 1, with the stretch always free | 83.8, 4.7 | 89.0, 3.9 | 89.6, 1.6 | 56.7, 4.9 | 70.2, 3.1 |
| 1, with the stretch always free and a smaller scatter | | | | 63.6, 4.8 | 73.1, 3.2 |
| 2. That stretch by evidence, and a newcomer held by a partner | 82.1, 6.1 | 89.5, 4.3 | 91.7, 1.6 | 70.9, 4.8 | 74.1, 3.1 |
| **3. Stronger guides** | 86.2, 3.2 | 88.8, 3.1 | 89.2, 1.4 | 70.5, 4.5 | 74.2, 3.1 |

1. **The sound geometry left out sky positions that its premise vouches for.** It counts a fifth of the pool as wrong, as a margin for blocked paths, and took their sky positions along with their ranges.
   A sharp position that has been steady for eight epochs now stays. The rotation's long memory still allows for the fifth, since a small lie that has ended can linger there.
   Folds also ignored the own sky position whenever the own *ranges* were in question, which is in every crowd. It now counts as it does against the device's other places.
2. **Real excesses grow with distance,** so ranges alone give a layout a fifth too large. `Layout::stretch` is fitted only once the sky positions shrink the layout by three deviations. The bound then frees it about zero, so it holds with either kind of ranging, and wrong sky positions that raise the doubt only widen it.
   Always free, it cost `ferry-terminal` a third of its narrow strict levers.
   In the lever by the sky, a peer without a steady position was charged its whole path from this device. It is now held by its nearest sound partner.
3. **The spread of the excess is learned far too small where pairs repeat.** Each ranging counts as a sample, so the spread comes out near the true one over the number of repeats: 0.8 m² for about 20 in the library. The pairs' own residuals showed 11 to 15 times the assumed variance.
   The guides' variances are divided by half of that factor, up to 8. That narrows Student's kernel and leaves its tail, so a far liar pulls no harder than before.

Whole runs of `tall-library` from 16 to 45 s, where "after" also has other changes of the same day:

| Seed | 401 | 411 | 412 |
|---|---|---|---|
| Sound rate before | 73.8 | 39.7 | 54.9 |
| After | 87.4 | 63.4 | 69.9 |

With Wi-Fi errors on eight sessions and seed 411, `mall` from 16 to 34 s went from 48.2 to 78.0, and the first platform of `commute`, from 20 to 45 s, from 48.5 to 62.8. Neither has a good fix before or after.

## What failed

| Trial | Result |
|---|---|
| The own bias acts only on ranges from before the window | Under 2 points, and it spends a margin against blocked paths. The 8 points once seen from trusting the own ranges probably came through the folds. |
| A pair's long residual counts once in Cauchy's loss | Errors fell by a third, but the library's narrow strict levers fell from 38 to 30%. Beside stronger guides it lost 3 points. |
| Guides weigh more in the whole loss | 2 points better in the library, but a far liar would pull four times as hard. |
| Guides in every layout | One point, and the offices' error at 90% rose from 10 to 26 m. |
| A sky position counts as steady after three epochs | 6 points in the mall, but late echoes take longer to pull in. Holding newcomers by a partner won as much. |
| A strict geometry that trusts the own signal, where a remembered place holds a moved one (bc1ca36d) | No good fix among five or eight riders, on four seeds each. No remembered place is narrow enough there. |

## Partners

A device with six sessions had met 6.8 partners after 30 s, and heard from 3.8 in the last second. A visitor's place opens for 2 s, ranges for 4 and lapses for 10.
These are shares of seconds whose strict geometry allows a good fix, in trials of the geometry alone, with four seeds of 50 s.

| | A tower on 6 sessions | Shoppers with Wi-Fi errors on 8 | A hall on 8 |
|---|---|---|---|
| As it is | 69.7 | 40.8 | 91.4 |
| Avoid peers whose radios seem full | 70.1 | 40.4 | 91.6 |
| Avoid pairs that are already known | 68.8 | 40.7 | 92.2 |
| Keep 60% of the places (45b30fce) | 73.0 | 40.6 | 91.9 |
| Keep 85% | 76.5 | 38.5 | 89.1 |
| Keep 60%, and prefer open directions | 73.0 | 41.5 | 90.1 |
| Keep 60%, and prefer peers with few partners | 72.5 | 42.5 | 92.1 |

Keeping 60% left a newcomer in a settled crowd two or three partners, and was taken back. I expected the choice of partners to matter most, and no choice did.

## Small groups

Two rules of [the sound premise](sound-premise.md) cost small groups without need. The fifth of the pool counted the device itself, and a faint device's long mean passed for one that a lie had left.
A mean is now in doubt only if the latest position is also half as vague again as those that made it. With the changes above, five riders' sound rate went from 76.0 to 78.8% and eight riders' from 83.2 to 85.5%, over four seeds. Their good-fix rates fell by 0.6 and 1.1 points.

## Checks

Thirty written scenarios had loose layouts, the envelope's excess and echoes, and small lies, reflections, forgeries or wrong ranging that ended in mid-run. No claim was false, and the worst lever was 0.73 of its claim.
An audited hunt of nine scenarios with 12,800 fixes had none either, and a worst `sound_lever` of 0.83. That is a small hunt.

## What is left

- The bound's own solution still weighs repeated ranges too much, and pays for it by leaving out three pairs and a fifth of the peers. A spread learned by pairs, with smaller margins, would be the honest form.
- Where the ranges leave the own place open, the lever rests on one sky position, with a deviation of 10 to 12 m. It includes the venue's excess paths, which the pool's level counts again.

## CPU

A replay of five scenarios, cold starts included, took 3.8 and 3.6 ms for each device-second before, and 3.5 and 3.3 after, side by side on a busy machine. That is within this machine's noise: run in turn, three pairs gave 3.1 before and 3.1 after.
The solve is a little dearer, since more layouts are guided.
The searches for the worst mean now work on the pool's own list, a report shifts only its sender's height, the parties are found once, and a fold that cannot move the lever further than an earlier one is not fitted.

The aim was 0.3 of the last release, and it is missed by far. Rides take 28% of a replay, the layout's bound 29% and its solve 23%, and outside the ties no routine has over 4%.
Redoing only what moved was not built. Walkers move and a third of the ranges are new in each epoch, so no part of the normal equations stays as it was. Their factorisation is only 4%.
Solving before the last reports arrive would take a quarter of the work off the deadline, but the ties would then rest on ranges that the layout has not seen, which needs a proof.
