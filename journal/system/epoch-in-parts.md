# An epoch in parts, against one grid for each epoch

## The problem

One grid for each epoch had to be cut early enough for the slowest link and disk, left in one burst, and saw nothing of the end of
the second. Three symptoms had that one cause:

- An unseen ride set 86% of the station's bounds, because 0.14 s at 100 m/s lay after the window.
- Fifty devices on one unicast channel had no good fix. A burst had time for 8 peers.
- A disk of 420 ms made a device's grid late, and its peers then shortened their own windows for it.

Two rough trials had pointed the way. Own samples up to the fix, with windows down to 0.42 s, took the station's bound from 37 to 29.5 m
and a crowd of 600 from 16 to 99.6%. Sending throughout the window took the busy channel from 0 to 96%, or to 88% without coherence
across parts, but its early grids bypassed the log.

## What a peer should get

| Option | Verdict |
|---|---|
| Every part in a message of its own | Not built. A grid's size does not depend on its span, so each part would cost a peer's whole budget again. |
| One part for each peer, whichever is newest | Not built. Each peer would get 0.16 s of signal. |
| Each record holds the running sum, under the span of what it adds | Not built. It is the simplest, but the log's parts would not be disjoint signal, whatever their spans said. |
| Disjoint parts, and one message with the sum of the durable ones | Chosen. The sum is made from the logged bytes, so replay can make it again. It is logged too, so what leaves is exactly what was synced. |

A pilot's power is a weighted sum of products of two blocks. Giving each product to the part of its later block keeps the parts
disjoint and the sum coherent. I expected that to be worth the trial's 8 points. With the [smaller messages](smaller-messages.md) it was worth half a point:
99.25% against 98.78%, with the same median bound. It stayed, since it costs one more autocorrelation for each pilot, and a last part
of seven blocks gains the most from it.

## The race

One grid for each epoch is the design up to commit 4416639, and parts came with df290f9. For the race both ran on the code of ccb40e5, with the old timetable
switched in: one window of 0.6 to 0.86 s, a round of 0.35 s and even ranging. Each row is one seed on correlator signal.

| Scenario | One grid: good, median bound | Parts | Peers |
|---|---|---|---|
| `station` | 99.4%, 37.5 m | 99.6%, 32.5 m | 38 for both |
| `deep` | 72.8%, 63 m | 98.8%, 56 m | 57 for both |
| `busy-unicast` | 0.9%, 190 m | 99.3%, 47 m | 11 and 26 |
| `library-worn-flash` | 64.8%, 70 m | 82.0%, 42 m | 44 and 56 |
| `two-decks-slow-mesh` | 68.3%, 68 m | 78.5%, 48 m | 45 and 44 |

With quick disks the library gave 85.7%, and with ordinary delays the two decks 82.9%. So slowness now costs them under 4 points, and the rest was the geometry
of their small far venues. Thirty devices whose syncs all take 600 ms went from no fix at e6ce5a8 to 99.5% good.

The price, from 24 real daemons on samples, with both designs run side by side on two seeds:

| | One grid | Parts |
|---|---|---|
| Devices for each core, `canopyd` | 68.8 and 72.8 | 60.4 and 62.3 |
| Syncs a second | 1 | 2, and up to 6 on a busy channel |
| Latency at the 99th percentile | 197 and 199 ms | 198 and 194 ms |

That is 15% more CPU, which matches the 16% more signal. A tail that only dated rides would need no sync. But it would cost the same correlation, and a device on a slow
link would then fix from less signal than it does alone.

## A few on slow links

I first let each device shorten only its own part, as before, down to 0.2 s. That was worse than one grid. With a quarter of 40 devices on links
of 400 to 650 ms, the rate was 74.9% against 96.0%. The old floor of 0.6 s had kept the slow devices late, so everyone hurried, and
that served them by accident. Once they could be in time, nobody hurried, and they heard no one.

| Rule | Good | Median bound |
|---|---|---|
| All hurry, by accident | 96.0% | 64 m |
| Each hurries alone | 74.9% | 35 m |
| A grid asks for a head start, and peers cut an early part for it (5725e77) | 99.6% | 34 m |
| The same by multicast, where the one message leaves early | 99.9% | 40 m |

A receiver cannot infer the request from a short span, since a slow disk gives one too. It costs one bit, and seven when it is made.

## The duty cycle

A sleeping device used to leave out the middle of its window, to keep its mean time. A ride could start and stop in that gap unseen, for 46 m. Now that fusion
follows each grid's span, it leaves out the start, and the rest is one unbroken stretch. Forty devices then slept half of the time, and their median
bound was 32 m against 29 awake, so the threshold rose from 49 to 53 deviations. Sixty still sleep 94% of the time, for 31 m against 28.
