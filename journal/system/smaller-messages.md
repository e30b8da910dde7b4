# Half again as many peers, by smaller messages

## The problem

A full link carried 48 peers at 300 kbit/s and 18 at 100. The bound drops the worst fifth of *all* neighbours from those few, so
on a thin link it rested on 7 grids, and 62% of the fixes were good. A message took 341 bytes, or 287 with a thin link's report:
67 of headers and tag, 190 of grid and 84 of report. The tag and the nonce were to stay as they were.

## Where the bytes were

We dumped the unrounded grids of four venues from 7 to 42 dB-Hz, and fitted each cell to its neighbours. In steps of about two
thirds of the noise, the misses were:

| Cell | 7 to 12 dB-Hz | 15 to 20 | 30 to 42 |
|---|---|---|---|
| GPS prompt, from the level | 1.7 | 3.3 | 7.0 |
| GPS outer taps, from three inner ones | 0.6 | 0.5 | 0.1 |
| Pilot prompt, from the level | 2.4 | 4.3 | 7.2 |
| Pilot side taps | 1.5 | 1.3 | 0.9 |

The weights hardly changed with the signal, because a GPS slice's noise is correlated between taps just as its peak is shaped. So a
tap that took 4 bits held about 2, and the 6 bits of each slice's step told almost nothing that its level did not.

## Options

| Option | Verdict |
|---|---|
| Quantise the miss from a prediction that uses the level | Rejected on paper. When a signal vanishes, the level is stale for an epoch, and the rounding error would have the shape of a peak. Cells are rounded by themselves, and the prediction is in integers. |
| An arithmetic coder | Not built. Rice codes lose about 0.1 bit a cell at these spreads, or 3 bytes, and need no tables on which two builds must agree. |
| Three predictors for GPS | Their weights (24, −19, 8 sixteenths) amplify rounding noise past what they save. Two are used. |
| Leave the session and most of the second out of a message | Not built. It saves 7 bytes, but an auditor could no longer open a datagram by itself. |
| Send 20 of a clock offset's 32 bits | Not built. It saves 9 bytes, but the high bits are what shows a step of whole milliseconds. |
| Take the satellites from the receiver's own sky | A logged grid must decode by itself. They still take 12 bytes. |
| Round the reference to 1.2 m | Taken. The sender rounds before it correlates, so nothing is lost. The tracker keeps the rounded place, so the remainder is carried on; otherwise a walker in a tunnel could stand still. |

## What it gave

Peers in a fix in a hall of 100 devices over 45 s, and good fixes in `thin-link`, on one sky of correlator signal:

| Step | Message, bytes | Peers in the hall | `thin-link` peers | `thin-link` good |
|---|---|---|---|---|
| Before | 341 | 47.0 | 17.8 | 62.6% |
| New grid, report and terms | 238 | 65.1 | 25.3 | 86.7% |
| Ages by their gaps; ask for the mean of five messages | 234 | 68.1 | 25.8 | 90.5%, with other work |

The hall's links settle at 71.7 peers, against 48. We had expected the first step to be enough. But messages of varying length made
every device ask for its longest of 20 s, which wasted 6%. The budget holds over five seconds, so the mean of five is what matters.

The hall's median error went from 1.5 to 1.4 m and its 95th percentile stayed at 3.0 m. A grid decodes in 4 µs. The work of
shifting, summing and placing peers grows with their number, but it is a small part of the whole: in that hall, 68 peers took 7% more CPU for the simulated run than 45 did on a thinner link.

Not all of the saving is best spent on peers. `thin-link` ranged twice a second, in proportion to its budget. Over three skies of 50 s,
two, three and four exchanges gave 89.6, 94.9 and 97.3% good fixes, with 25.8, 24.7 and 23.6 peers. The rate of ranging now follows the
root of the budget. At 70 kbit/s that took good fixes from 52 to 71%, and `two-decks-slow-mesh` went from 83.8 to 83.1%.

One side effect was not foreseen. A forged grid used to be exactly as long as the honest one, and now it can be longer. A receiver
now allots a peer the room that its messages really take.

The simulator then let a forger pay for its honest length, which made the world kinder. A forger pays for what it sends. We first rounded
its grid until it was as short as the honest one, but that moved a loud forgery's peaks by up to 80 m from the lie that they should tell. Left as they are, loud
forgeries of noise took a forger to 157 kbit/s of 150. Its radio therefore reports the extra length as headers, and its own link makes room for it.

The least rate that a multicast states had shrunk with the usual grid, to 240 bytes. The first strong grid after a tunnel then did not fit, and was lost
for a second. The least rate is that of the longest grid, 292 bytes. A usual message takes 281, so this costs a full multicast link 3% of its peers.

## Why a thin link stays at a third more peers

`thin-link` uses 23.7 peers, against 17.8, and half again as many would take 24 bytes out of each message. Grids that are coarser by one and two steps gave 4 and 5.5% more peers on a link of 80 kbit/s, and 1.5 points.
The rest is in fields that seldom change: the satellites, the session, the second and the high bits of the reference, about 25 bytes in all. Leaving those out needs state at both ends, and an auditor could not open a
datagram by itself. The scenario is 98% good as it is, so we left that.

## A grid that no rounding shortens

A search crashed on a forged grid that was 29 dB louder than a strong one. A step has an upper limit, so such a grid's cells stay large at every coarseness, and it passed the 255 bytes of a
message's field. We had taken 180 bytes for a limit when it was only an aim. A grid over 250 bytes loses satellites. The other fields have fixed counts: a shortlist and a report each stay under 150 bytes.
