# The same answer for less, outside the correlator's kernels

## The problem

The target is half of b367a66's CPU on the `district`, and 100 times less than GNSS-SDR on one file. Of the district's 18.8 ms a device-second, 11 lay outside the signal processing.
This pass looked there for work that can go without changing one byte of output. **It found about 80 ms at a cold start, and nothing in a crowd's steady state, so it reaches neither target.**

All times are from a shared Zen 5 with 30 to 160 busy threads on its 32 cores. Whole runs differ by a fifth there, so each gain is taken from the functions that changed.

## Each change by itself

| Change | Before | After | Measured by |
|---|---|---|---|
| A search's frames are filtered once for all its satellites | 103 ms a device | 30 | The half-band filter's `perf` samples, in the first 50 s of `life/station` with 10 devices, on simulated time |
| A recording is read 128 KiB at a time | 1.6 ms a second | 1.4 | Samples in `read` and `memcpy`, in one pair of runs. The extra copy takes back most of what the calls save |
| A leak's taps are placed once for the four quarters | 0.22 ms a second | 0.09 | Samples of a lone device at 45 dB-Hz |
| Galileo's digits come from a table | 3.5 ms a start | 2.1 | The median of 41 alternating processes |
| Ten GPS replicas share the chip's spectrum, and round each sample once | 5.1 | 3.7 | The same |
| The chip filter's taps share it too | 2.7 | 1.4 | The same |
| A peak's two tables share its shape | 5.4 | 4.6 | The same |
| Ten BeiDou codes share the Legendre sequence | 0.7 | 0.4 | The same |

The first was a side effect of the [ring of 21 frames](../signal/cheaper-kernels.md), which suits a window, whose blocks come in order of time. The pull-in and the carrier's scan ask for one satellite after another, so each satellite filtered all frames again.
Such calls now use the scans' long ring.

**The outputs and the grid logs are the same, byte for byte,** in virtual runs on IQ samples of 12 devices for 70 s, and of three on a strong signal for 40 s. The first change was also compared on that cold start.
Those runs read no recording, and have no pause. After a pause in a search, the long ring can hold a few frames that the short one had lost.

## What failed

| Idea | Result |
|---|---|
| `select_rank` in the word decoder's beam (bfb7e41f, "Try a selection without branches in the word decoder's beam") | 99 samples against 94, and every device's output changed. Guesses with equal scores are kept by their order |
| The link searches its peers linearly | It does not: `find_peer` and `find_or_add` use hash tables. Their time is probably the wait for cold memory |
| A few callers make most allocations | The largest, `Window::advance`, has 0.3% of the time, with the clearing of its buffer |
| A carrier's turn can be kept from one block to the next | Not tried. The clock's ramp gives each block its own frequency, so a recurrence would change the last bits. The sines take 0.6% |
| Highway's timer, 3.5 ms at each start | Not tried. Its shared library measures the timer as it loads, and Debian has no static one |

## Distance from the roofline

One venue of 50 real daemons took 20.0 ms a device-second under `perf`, over its first 40 s, before these changes. The rooflines are the rough estimates of [an earlier pass](less-work-after-the-grids.md), for 45 devices.

| Stage | ms | Roofline |
|---|---|---|
| The geometry's bound | 1.2 | 0.15 |
| Shifting, summing, solving and the monitor | 1.2 | 0.10 |
| Survey, clocks, layout and orientation | 1.1 | 0.15 |
| Sky positions | 0.46 | 0.03 |
| Protection levels | 0.38 | 0.07 |
| The operating system: 0.4 to sleep and wake, 0.45 for datagrams, 0.2 for the log's syncs, and 0.1 for the simulator's watch on the disk | 2.1 | Not computed |

At the daemon's defaults, the first 50 s of `life/station` took 34 ms a device-second. Searches had 39% of that, and libsodium 9%.

## One file beside GNSS-SDR

`bench/host/daemon/rival.py` with GPS and Galileo, on seeds 9201 to 9203:

| Build | `canopyd`, ms a second | Times less than GNSS-SDR |
|---|---|---|
| 54972c49 | 20.1, 21.2, 21.5 | 60, 58, 63 |
| All changes but the first | 19.4, 15.2, 21.0 | 68, 78, 56 |
| All changes | 18.1, 19.1, 18.8 | 75, 69, 67 |

Most of that difference is the machine's. Side by side on one core, a file of 120 s took 2.19 s before and 2.16 s after.

A lone device spends 44% on its window, 17% on reading and scaling the file, 14% on its first searches and 4% on recording each answered epoch, which keeps a restart from answering it twice.
The gap is that it takes every block, where a crowd sleeps. With a gap of 0.6 s forced into each second, the same file took 1.65 s, which would be about 90 times less than GNSS-SDR, and in an earlier such run the median bound went from 52.4 to 52.8 m.
The reader could then skip those frames too. That changes the answers, and a lone device has no ranges to limit a ride during the gap, so it was not kept.

## The commands

`bench/cli/interfaces.py` at 10dc7bee, once, in CPU seconds. Nothing grows faster than its input. `keys certify` took twice as long as [before](timing-the-commands.md), which was not traced.

| Command | Small | Large |
|---|---|---|
| `keys certify`, `revoke`, `roll` | 0.03, 0.01, 0.01 | 9.5, 2.5, 4.3 |
| `solve` | 0.20 | 2.5 |
| `pool` | 7.5 | 40 |
| `plan`, of 700 and 5,600 device-seconds | 30 | 227 |
| `check`, `report` | 0.05, 0.06 | 0.90, 1.1 |
| `export nmea`, `rinex`, `geojson` | 0.01, 0.01, 0.02 | 0.01, 0.01, 0.28 |
