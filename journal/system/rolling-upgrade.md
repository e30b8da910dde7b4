# A rolling upgrade from 2a8cfd6a

## The problem

The last upgrade left the new half of a group with 3 good seconds of 204, and nobody had measured it. Neither half should lose over 5 points of what it has among its own.

`bench/host/daemon/upgrade.py` runs the old release's simulator in real time, with a `canopyd` that chooses a release by the device's id. Each run has 70 s on the correlator signal, on two cores of a busy machine, and counts from 30 s.

## Before

The new release is eae28779. Each cell has the good fixes in the mixed crowd, and then those of the same devices when all are of their release, on seed 1.

| Crowd | Link | Old half | New half |
|---|---|---|---|
| 12 within 25 m | Lists | 93.0, 93.4 | 93.0, 93.0 |
| | Multicast | 0.4, 0.0 | **2.2, 81.1** |
| 32 within 60 m | Lists | 99.5, 99.2 | 99.5, 99.3 |
| | Multicast | 97.7, 98.0 | 99.7, 95.1 |
| 32 handsets, without timestamps | Lists | 34.5, 32.1 | 91.6, 96.5 |
| | Multicast | 55.4, 51.2 | **64.3, 73.8** |
| | Multicast, seeds 2 and 3 | 62.5, 50.3 and 64.0, 54.4 | **66.3, 95.2 and 68.4, 95.9** |

The 73.8 fell in minutes when the machine's disk was stalled, and hid most of the loss. Later runs kept their folders in memory.

## The handsets

We first blamed the old daemons' lack of calm statements, but by lists they lack those too. The new half's `ride` level rose from 58 to 80 m and fell back every 12 s, in step with the ends of the parts in its logs.
Old daemons that share a core answer early, find grids late, and ask for a head start of up to 0.16 s. By lists only the askers get an early part. One multicast serves everyone, so all ranges grew older by that much, at 100 m/s.
With more cores the requests were rarer, and the new half had 85%.

A crowd that multicasts and needs ranges without timestamps now ignores requests under 0.2 s. Its own measure of late grids still counts, so a link that is slow for all is served as before.

| | Before | After |
|---|---|---|
| Mixed, seeds 2 and 3, in a trial that ignored every request: the old half | 62.5, 64.0 | 67.1, 72.9 |
| The same: the new half | 66.3, 68.4 | 92.9, 95.2 |
| All new, virtual, a fifth on links of 150 to 400 ms, two seeds | 61.4, 60.1 | 85.7, 83.4 |
| Of 50 to 480 ms | 34.7, 29.0 | 43.5, 47.5 |
| Of 380 to 420 ms | 19.8, 15.6 | 23.1, 20.8 |
| Of 200 to 700 ms | 0 | 0 |
| The first 100 s of `lines` at 10 devices a core | | The same bounds |

It costs about one peer of 29, and at 380 to 420 ms 1.6 points of the sound rate. Long requests are still granted, since those askers would lose nearly every grid.

## After

The new release is 0.4.0, with that mend, pairwise tags and enrolment. The seed is 4 and the runs have 62 s. The whole test suite ran on the same cores meanwhile, so single runs differ by several points. All 20 kept every promise.

| Crowd | Link | Old half | New half |
|---|---|---|---|
| 12 within 25 m | Lists | 87.2, 77.8 | 72.8, 71.7 |
| | Multicast | 3.9, 0.6 | **6.1, 67.8**, and 0 without the old half |
| 32 within 60 m | Lists | 97.9, 97.7 | 98.1, 99.0 |
| | Multicast | 96.0, 97.7 | 94.0, 92.9 |
| 32 handsets | Lists | 71.9, 62.9 | 92.7, 90.2 |
| | Multicast | 47.3, 16.9 | **85.8, 91.5**, and 68.8 without the old half |

On quiet cores, seed 2 of the handsets by multicast gave 69.6 and 95.2 with the mend as it landed, where the crowds of one release had 50.3 and 95.2 before.

## The tight group

This is not mended. Such a group owes its narrow bound to the [silence of pips](../position/silence.md), and one old neighbour shows that others may be there who send none. The true bound wins.
The old half does no harm: six new devices alone have no good fix either, and nor have twelve old ones. The gain comes when the last old daemon has gone, or at once with a list.
