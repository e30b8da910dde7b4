# Cheaper kernels, for the same correlations

## The problem

Among 40 real daemons at 33e5f69e, the correlator took 9.5 of 21.8 ms a device-second. Its benchmark, scaled to the same signal, takes about 5. We guessed that cold caches made the difference, and that most of it could be won back.
About a tenth could. **On x86 the kernels were already near what their arithmetic allows, so half the CPU has to come from taking less signal.** On ARM they were not.

## How it was measured

The machine was a busy Zen 5 whose cores are shared, with no cycle counters. Single runs differ by a tenth there. So two to four builds ran at once on the same four cores, each with 20 or 40 daemons for 25 to 40 s, under `perf`.
Each figure is of one such comparison, and differences under 0.2 ms are within its noise. The daemons took whole windows of 27 satellites.

## Each change by itself

| Change | Commit | Gain, ms a device-second |
|---|---|---|
| GPS is correlated in the pilots' pass, from a ring of 21 frames in place of 320 | f3a1dad7 | 0.5: the half-band filter went from 1.07 to 0.53. An earlier try at cache blocking had kept the large ring, whose writes were the cost |
| The chip filter uses VNNI, and the pilots' kernel turns and adds its own taps | 23ead796 | None on x86. It is kept for ARM |
| The daemon looks for a replaced driver only when its samples stop | 93a01278 | 0.37 of the kernel's time, from two `stat` calls at each of 14 steps |
| A pass waits for 140 ms of samples, except near a part's end | 3754eed4 | None that we could measure. A prototype had gained 0.6 on a machine with more daemons |
| The filter fetches the next frame, where each pilot fetched a piece of it | 3f00bd51 | 0.25. With no prefetch at all it is 0.9 worse |
| Each pilot fetches its next chips, and remembers its carrier | de25e617 | 0.2 |
| The check of the IF uses the vector kernels, and takes a call's blocks together | 227e434b | 25 over the first 30 s of a hand-started daemon on a strong signal: 55.7 to 28.9 |

The last was the largest, and no benchmark showed it, because simulated front ends skip that check. It rounded each sample by itself, and a search's unordered blocks made it shift the same frames many times.

## ARM

No ARM processor was at hand. These are millions of instructions for 0.86 s of 10 GPS satellites and 18 pilots, counted under qemu by `bench/receiver/dsp/arm_instructions.sh`. They say nothing of stalls.

| Kernel | Before | NEON, as on a Cortex-A53 | With the dot product, as on a Cortex-A76 |
|---|---|---|---|
| Pilots | 124.1 | 107.5 | 43.4 |
| Chip filter | 63.6 | 42.9 | 25.4 |
| GPS: half-band filter, fold, wipe and taps | 66.7 | 59.6 | 52.3 |
| All vector kernels | 264.2 | 219.7 | 130.8 |

ARM multiplies signed bytes, so samples need no bias there, and the old code spent most of its instructions imitating x86's unsigned product.
Highway 1.0 has neither the dot product nor a target for it. It is one line of assembly, chosen at run time by the kernel's `HWCAP_ASIMDDP`.

## What failed

| Idea | Result |
|---|---|
| Huge pages for the heap | 22.0 against 22.1 ms |
| All code for x86-64-v3, with LTO and `-fno-plt` | 25.3 against 26.3 ms on the `district`, in three runs each on an idle AVX2 machine. Not kept, since the programs would then need AVX2 |
| mimalloc | It took the same 0.7 ms as glibc's allocator. The cost is the first touch of cold memory |
| A static libstdc++ | 0.2 ms, within the noise, and it would keep security updates out |
| A benchmark on samples from far memory | It is 27% slower than the warm one, but ranks no prefetch above another. It stays as `three_cold` |
| VNNI sums in an array, without a copy round the assembly | GCC kept them in memory, and the pilots were 40% slower |
| Three products in place of four, on paper | It needs a third plane, and the loads then limit it |
| Removing the carrier after sums of 16 chips, on paper | 30 to 40% of the pilots' kernel, but it loses 0.35 dB at 10 kHz and fails for a cheap tuner |

## Distance from the roofline

The roofline assumes 1.93 VNNI instructions a cycle on a core of its own, and these cores are shared.

| Stage | Measured, ms for a whole second | Roofline | What is between them |
|---|---|---|---|
| Chip filter and half-band filter | 1.8 | 0.3 | Up to half of the chip filter's time is waiting for samples that another core wrote |
| Pilots | 2.9 | 0.7 | 0.6 is scalar work for each quarter of a block |
| GPS | 2.6 | 0.5 | Its taps multiply 16-bit values, and are taken for every quarter |
