# A tunnel beside a platform

## The problem

Riders [search a tunnel in turns](searching-in-turns.md), and we had measured that on a train with no one else in reach. On a line with platforms, a real daemon took 55 ms for each second of a tunnel.
Any peer with a signal ended the turns, and a train is within a link's reach of a platform for about 26 s of a tunnel of 45. For the first 20 s, each rider also correlated a whole window of noise at its old reference, sent it, and fused its fellow riders'.

## Options

| Design | Verdict |
|---|---|
| No peer's signal ends the turns, only a finder's call | Prototyped: 55 to 23 ms. Not kept as it was. Half of a crowd whose clocks jump beside the other half would wait in turns, and a newcomer's find on the platform would call the whole train. |
| A rider heeds only fellow riders, whose velocity was within half of its own. A platform counts after 20 s in reach | Chosen. Devices that do not ride behave as before. |
| Take no window while waiting | Not built. A fade of 3 to 20 s would end two seconds later. |
| Correlate eight GPS blocks, and open the window on the same samples if they show the signal | Chosen, as `Glance`. A second glance follows 0.4 s later. A device under about 14 dB-Hz keeps its windows. |
| Stagger a brief round's guesses over the second, as before | Dropped. All now take the last blocks, so the half-band filter runs on a quarter of the samples and the front end sleeps until then. |
| Pull in fewer hits of noise | Not needed. A trace showed about 2 pull-ins a second in a train of 20, since brief rounds already ask for a margin. |

## Result

In virtual time, with 20 riders, a platform of 8 and three seeds, riders wait in turns for 93% of the tunnel and take a window in 12% of it. Each makes 510 scans a second. The wait after the tunnel is 2.75 s in the mean, and was 2.73.

These are real daemons on three cores of a busy machine, by `bench/receiver/steering/phases.py`: 16 riders and 6 on a platform, at the daemon's default limits, on two seeds.
The new build also has [cheaper scans](scans-that-share-a-spectrum.md) and a cheaper tracking correlator. Some of the old build's riders had no fix before the tunnel or after it.

| | 2a8cfd6a | Now | Ratio |
|---|---|---|---|
| Milliseconds for a second of the tunnel, mean | 39.7, 43.7 | 15.3, 15.2 | 0.37 |
| Median | 20.5, 21.5 | 8.7, 8.5 | 0.41 |
| Seconds to the first fix after it, median | 5, 4 | 4, 3 | |

The aim was 0.2.

The median second is one of rest. No search runs in it, so it is the link's, the ranging's and the kernel's, and that alone uses up the aim. The mean is higher by about 4.5 ms of scans, and by the first two seconds, in which every rider still looks for a step of its velocity.
A round's guesses are 35 Hz apart, so they share no spectrum.

## What it costs

A fault that hits the riders' clocks inside the tunnel is now found by the rider whose turn it is, and not by all at once. These are mean waits after a tunnel of 20 s, for 8 riders beside 4 on a platform, on three seeds.

| Fault in the tunnel | Before | With one deep turn in eight running every search |
|---|---|---|
| Every clock jumps by 7.3 ms | 5.9 s | 7.5 s |
| Half of the oscillators step by 0.5 ppm | 4.4 s | 5.1 s |
| All of them do | 6.2 s | 10.9 s |
| None, in a fade of 6.4 s | 3.3 s | 3.0 s |

So near the next platform every deep turn runs every search. With that, and the cheaper cold start, the first three waits are 6.3, 5.0 and 6.5 s.
