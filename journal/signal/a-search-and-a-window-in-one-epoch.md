# A search and a window in one epoch

All figures are from correlator signal. Waits are the median and the 90th percentile. A cut has the train of `life/commute` and one of its stops.

## The problem

The train waited 4 and 6 s, where 3 and 5 are asked. We printed each rider's state in each epoch.

| Second after the tunnel | At an empty stop, before | Now |
|---|---|---|
| 1 | A quarter have their [turn](searching-in-turns.md), and most of those find the signal | The same. Their calls carry their finds |
| 2 | The others search | The others search 17 blocks, and most get their first window, of GPS alone |
| 3 | Their first window | Their second, which gives half or more of them the time and a good fix |
| 4 | Their second, with the time and a good fix | |

Beside a busy platform everyone searches in every epoch, so no call is needed there and the median was already 3 s.

## The design

A call is a shortlist without candidates, which the format already allowed. A device that was waiting searches around the calls' place, at their median velocity, in the first 0.36 s.
The correlator holds 0.3 s, so a window that opens at the find loses only its first 0.1 to 0.2 s. It states that gap, as a sleeper's window does. A round of the whole window runs beside it, in place of the cold rounds.
Nothing more runs in the tunnel, and no bound changed. A false call costs an epoch that the device would mostly have rested in.

## What each change gains

These are the riders of 25 with a bound of 75 m by the third second, at the empty stop on four seeds. Five of them have restarted in the tunnel, and never make it. Each row has the kept ones above it.

| Change | Seed 1 | 2 | 3 | 4 | Verdict |
|---|---|---|---|---|---|
| Before | 2 | 0 | | | |
| The early round, within 500 m and at every velocity | 6 | 12 | | | Kept |
| Within 200 m, at rest or at the call's velocity with a prior of 1.2 m/s. Also the pilots' last search is tested alone as well as in the sum, each at half the risk | 3 | 14 | 12 | 8 | The prior is not kept. Many finds had half the true speed or none, probably since so few blocks cannot choose between the two |
| The call's velocity alone, unless another fits clearly better | 8 | 14 | 10 | 8 | Kept |
| A faint hit within 200 m of peers is tried at once, and a time that a loss has put in doubt is also read from the ephemeris' bits | 10 | 15 | 13 | 13 | Kept. The two were measured only together |

## On new skies

| | Before | After |
|---|---|---|
| The empty stop without restarts, skies 3001 to 3008: waits | 4, 6 | 3, 4 |
| Its highest median and highest 90th percentile | 5, 7 | 3, 5 |
| Its any-age rate over 12 s | 69.8% | 80.2% |
| CPU of those runs, with the tunnel and the world | 280 s | 269 s |
| The busy stop, sky 3101 | 3, 5 | 3, 6 |
| All of `commute`, skies 3101 and 3102: the train's waits | Not run | **4, 6**, and at most 9 |
| The train's any-age rate there | Not run | 92.6% |

So the cut meets the target, and the whole scenario has not been shown to. Its restarted riders wait 5 to 8 s in the cuts, and we did not trace its quiet stop.

We aimed 28 audited runs of 13 devices at the design. They had steps of up to 1 s that the assistance hid in the tunnel, liars, repeaters and rides. None broke a promise or a claim, in 3,036 fixes. Nor did a hunt of 5,363 fixes.

## What is left

About a quarter of the riders have a well-centred second window and still lack the time. Both systems together show it, but BeiDou alone must rule out Galileo's other periods.
Cold starts get nothing from this, since their search covers 500 guesses and their find needs a second to measure the tuner. So `mall`, `station` and `stragglers` were not run again.
