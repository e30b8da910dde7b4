# Cheaper answers: what paid and what did not

Outside the signal path a daemon with 57 peers took 20 ms a second, against [a roofline](where-the-time-goes.md) of about 1.2. The aim was 6. **These changes save about 1 ms.**
Shares are of `canopyd`'s samples under `perf`, among 32 to 40 real daemons on Xeon cores with AVX-512. The first two rows compare runs between which the correlator also got cheaper. The others compare groups of 8 daemons within one run.

| Change | Before | After | Kept |
|---|---|---|---|
| Three eigenvectors by bisection, not all, and half of the product before them (8d5e98e5) | 2.1% | 1.2% | Yes |
| Highway kernels for the search for the own place (c9258c8c) | 2.8% | About 1.5% | Yes. Lanes are clocks, so the digits are the same everywhere |
| One thread for each file that is polled (c80f1e24) | 1.2 threads started a second | None | Yes. Its CPU was too little to measure |
| A step that only ranges does nothing else (dee552f2) | 23.5 ms | 23.45 ms | No |
| mimalloc 2.0.9, preloaded | 23.45 ms | 23.75 ms | No. It gave memory back, at 70 page faults a second |
| tcmalloc 2.10, preloaded | 23.45 ms | 22.8 ms | No. Its samples differ by only 1%, which is within the noise, for one more dependency |

glibc's allocator takes 3.4% in all. An earlier trial's size-class allocator saved 0.8 ms of 20.

Fewer ranges in a solve were not tried again. They gained nothing at 57 peers, and [a crowded core keeps 64](waiting-for-a-core.md#the-pools-size).

## What stands in the way

[A later entry](the-answers-cost.md) follows these leads.

After [the signatures](cost-of-signatures.md), no routine outside the correlator has 1% of the samples. Four modules built for AVX-512 once saved 1.8 ms, but Eigen then sums in another order, so a replay on another processor would differ. What is left needs less work, and not faster work.
These are shares of a call graph in virtual time with 57 peers, before the changes above. Signatures were 18 there, and are 5 ms.

| Work | Share | Lead |
|---|---|---|
| `separate_peers` | 7.1 | It builds up to 12 sets of suspects, each with its own clock patterns, and seldom sets the bound. Subtract them from shared sums, or stop once the bound is narrow |
| `PoolCheck::judge` | 4.1 | It searches for the own place in every epoch |
| `Ties::follow` | 3.8 | |
| `LayoutTracker::solve` | 2.5 | It could run before the last grids come |
| `Navigator::close` | 2.6 | It runs after the output, but while other devices on the core still have to answer. It could wait for the deadline |
