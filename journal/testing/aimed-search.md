# The aimed search

**Problem.** Blind sweeps of 11 million fixes found none of the faults that a person with a theory found in 40 minutes. Their faults were
short, sudden and uncorrelated. The real ones needed two or three things to fit: a liar and a fade of the same 20 dB, on the same devices, from the
same instant; or forty small `bad_ranging` events that make one ramp.

## What to mutate

`canopy sweep --near` already nudges a scenario's numbers one at a time. That cannot keep a liar and its fade together, and it cannot change a
ramp's slope, because that is forty numbers. So a hunt mutates the *choices* that a scenario was built from, each a named number from 0 to 1, and builds
it again. A gene is drawn when it is first read, so adding a threat needs no table of genes.

The cost is that the search can only reach what its builder can write. That is why an independent hunt, with scenarios written by hand, is still needed.

## What to climb

The first score was the worst error over bound (commit ea8c7c8). On the old bound it went nowhere: noise alone takes some fix of any run to about 0.4,
and a fault that moves its victims by a third of a wide bound is invisible under that. The second score adds the worst of (error - 20 m) / bound, which is zero
without a fault. With it came spells, since each start and end of a fault is a new trial (commit 7b881ca).

Neither was enough. Liars stayed at 0.8 of their bound, because each known kind needs four or five independent draws to fall right, and a refusal gives no slope. What
worked was to aim at the envelope itself (commit e1274bb). It covers a liar by witnesses or by a jump, so the builder now makes cases in which only one of those holds, and barely.

All rows are against the bound of version 0.1, with GPS alone, on correlator outputs, and only with threats that version knew. The last row's share of liars was larger, and I knew the
faults by then, so it shows that the search can reach them and not that it would have thought of them.

| Search | CPU, s | Climbs that found a violation | Kinds |
|---|---|---|---|
| The plain ratio | 940 | 0 of 47 | |
| The second score, spells, and repeated mutations | 3,300 | 2 of 156 | The start of a ride |
| Aimed at the envelope's edges | 4,750 | 11 of 218 | The first four below, and the start of a ride |

| Known fault | Found again | Worst error over bound |
|---|---|---|
| A liar on a starved link | Yes | 9.1 |
| Faded liars in a room | Yes | 1.6 |
| Liars for minutes | Yes, after 263 s | 1.04 |
| A far cluster | Yes | 2.6 |
| The sudden start of a ride | Yes | 1.2 |
| Quiet liars in a crowd | Faded liars from the cold start, but among 31 and not 200 | 1.1 |
| A ramp of bad ranges | No, in about 3,500 CPU-seconds | 0.67 |
| One reflection, alone | No, in about 1,700 | 0.94 |

It also found liars who pull a sound neighbour past its bound, which nobody had seen. The first search with every threat broke the old bound with a wrong barometer in ten
climbs of eleven, and with a repeater once. Within its first minutes on the derived bound it found liars that come in spells, repeaters over a whole hall, and lost solo fixes.

## How to step

I assumed that small steps on a few genes would climb. On a made-up flaw that needs three of 35 genes near their ends, they hardly beat blind draws: five
climbs succeeded, against three of as many blind scenarios. Most mutations touched no gene that mattered. Repeating a mutation that helped, and moving
more genes at once, changed that. Each row is 150 climbs, about 5,000 scenarios:

| Genes moved | Drawn afresh | Step | Flaws found | By as many blind draws |
|---|---|---|---|---|
| 1 to 6 | 35% | 0.15 | 73 | 10 |
| 1 to 12 | 20% | 0.2 | 99 | 11 |
| 1 to 20 | 10% | 0.2 | 133 | 10 |

I took the middle row. The made-up flaw is smooth, and a real scenario is not: a step on the seed, the shape or the kind of link is a new scenario, and
with twenty genes most mutations would have one.

## What wasted the CPU

Six scenarios drawn at random had 949 fixes in 12,724 device-seconds. One ten-minute scenario with 8 fixes took 18 s of the 47. Harsh settings multiply, and a device that
refuses cannot be wrong. So the start of a climb is milder now, mutation supplies the harshness, and a scenario of minutes runs in full only if its first 30 s have fixes.

## Why each seed is a whole climb

A shared population would climb faster, but machines would have to talk, and no result could be repeated from its seed. One climb for each seed lets the hunt use the
sweep's totals, merging and crash isolation unchanged. A climb skips any scenario that it has already run, so no fix counts twice. Mutants of one scenario
still share their people and sky, so a hunt's fixes are less independent than a sweep's.
