# The answer's cost: kernels, shared fits and bounds that stop early

## The problem

All of a machine's answers fall between 1.09 and 1.25 s, so [an answer's CPU limits the devices that a core carries](where-the-time-goes.md). The aim was 2 to 3 ms with 57 peers, and the same in any crowd.
**It went from 11.9 to 9.4 ms, and from 30 to 20 ms in a crowd of 300.** Both aims are missed. Over half of what is left is the relative geometry, which this work did not touch.

## Method

One hall at 15 to 20 dB-Hz ran in virtual time, by multicast, without a list or timestamps, under `perf` with call graphs. The cores were Xeons with AVX-512 on a busy machine, where one figure varies by 20%.
Real daemons, 50 on three cores, gave the same order of routines, so cold caches change little. Eigen's large stack frames cut many call graphs short, so each sample was sorted by the names that it still had.

| µs for each fix | 58 devices, 8a684e8c | 8016a220 | 300 devices (89 peers), 8a684e8c | 8016a220 |
|---|---|---|---|---|
| Bounds from the ranges | 2,930, 2,730 | 1,270, 1,310 | 11,680 | 3,820 |
| The pool's check | 900, 870 | 590, 490 | 1,040 | 560 |
| Shifts, sums, solutions and the rest of a fusion | 1,480, 1,400 | 1,380, 1,130 | 2,060 | 1,790 |
| Sky positions | 770, 680 | 620, 460 | 1,140 | 710 |
| The monitor and the own window | 1,350, 1,110 | 820, 850 | 2,130 | 1,550 |
| **Those together** | **7,430, 6,790** | **4,680, 4,240** | **18,050** | **8,430** |
| The layout's solve | 1,730, 1,600 | 1,790, 1,840 | 3,330 | 3,510 |
| The geometry's bound, with rides | 3,230, 3,060 | 3,100, 3,090 | 8,510 | 8,130 |
| **The answer** | **12,380, 11,450** | **9,560, 9,170** | **29,890** | **20,070** |

The builds took turns, on two seeds of 24 s, and on one of 12 s for the crowd. The later build also holds other changes of those days. The first five rows have a roofline of about 300 µs.

## A wrong guess: that an epoch repeats itself

An epoch can call `fuse` five times, and each call can fuse twice. The plan was to end those repeats. A count over 9,149 epochs, of the hall and of one metro line with its tunnel, found little to end.

| In one epoch | Hall | Line |
|---|---|---|
| Two fusions or more | 1.5% | 2.1% |
| The own position is bounded after the pool's | 1.9% | 9.4% |
| A second geometry, for the sound bound | 13% | 32% |
| Sets of wrong peers, for each separation | 10.8 | 8.5 |

So `fuse.cpp` was only split, into the solve, the geometry's terms and the rest (aa640f36), and nothing is cached between fusions. The cost is in the single pass.

## What each change gains

These are the routines' own shares of single profiles, in µs for each fix with 57 peers. The machine was quieter for the last of them than for the table above.

| Change | Before | After |
|---|---|---|
| **19be93ec** | | |
| A set's rooms: floats, one root for each share, and the noise only of pairs that are low | 650 | 110 |
| Its clocks: a product by Highway, and no copies of the shares by clock | 190 | 100 |
| Their eigenvectors: Sturm counts without a division, four values and three shifts at once | 300 | 120 |
| Its shares: whole columns, and no division | 190 | 70 |
| Its satellites: storms from the calm fit, kernels for the normal equations, and the best subset only if all ranges misfit | 1,160 | 530 |
| The search for the own place stays in its kernel for a whole ring | 420 | 270 |
| Sines and logarithms by Highway, for departures and fellow riders | 290 | 80 |
| **9f0dd6f1** | | |
| Sky positions: errors over whole columns, and one list of readings | 860 | 400 |
| Each slice is probed once, and not four times | 390 | 250 |
| A storm's fit is one update, without a copy | 110 | 70 |
| The half of the sky that a move shifts most is found by counting, not sorting | 85 | Under 20 |
| **aa640f36** | | |
| The own window's ride is found before the answer, and its velocity after it | 310 in the answer | None, if the device is early |

**Storms from the calm fit.** The residuals of any pattern of errors are the residuals' covariance times its weighted values. So a storm needs no normal equations of its own, and a set solves two fits where it solved four to seven.

### Bounds that stop early (7b5a361c)

A crowd that the link samples has four rungs of wrong peers, and each cost a dozen sets. That is why the cost was not flat. The first rung nearly always sets the levels:

| Medians, among 240 devices | Wrong peers | Horizontal, m | Vertical, m |
|---|---|---|---|
| Rung 1 | 43 | 66 | 184 |
| Rung 2 | 47 | 54 | 145 |
| Rung 3 | 51 | 45 | 115 |
| Rung 4 | 58 | 41 | 59 |
| Rungs 2 to 4 as one: the highest count, at the least risk | 58 | 63 | 154 |
| All four as one | 58 | 79 | 199 |

| Option | Separations | Cost in bound |
|---|---|---|
| All as one | 1 | The peers' level is 18% wider. It is under 70 m in 32% of epochs, not 57% |
| The higher three always as one | 2 | One fix in 20 is 19% wider, and 39% in a fainter crowd |
| **Try the remaining rungs as one, and stop at the first set that passes the levels so far** | About 2.6 | None |

A device that is short of CPU takes all as one, with the whole risk. Forced on 170 devices, that cost 5 points of good fixes (61.7 to 56.5%, one seed).

The trial is a bound for every rung that it stands for, since it leaves out more peers at a lower risk. But the sets that are tried only come near the worst one, so a level does not always grow with the count. The trial must therefore lie 5% within the levels.
Of 6,221 lines in two crowds, 6,219 were the same as with every rung. The other two had the same horizontal bound, and a vertical one of 163 for 169 m, and of 151 for 172 m. Which set made those wider was not traced.

**The own position** was bounded whenever its own level could beat the pool's bound. If the own signal may have been moved, the regions without it reach from either position, less the way between them. That rules out 609 of 614 such bounds beforehand, and changed no line.

## Checks

- The new build replayed 674 audited fixes of a build from before these kernels, in a hall and in two rooms with a reflection each, and every printed digit was the same. One later change of formula, 3d11ab51, was taken out for that. It alone moves about one fix in 100.
- 9f0dd6f1 gave the same bytes as its parent on three seeds. Old and new sky positions, side by side in 10,352 calls, agreed to 1e-9 in all but 13, and to 1e-4 in those.
- Two audited crowds of 150 on thin links, with 18% liars and two reflections, had no violation or false claim in 7,928 fixes.
- Each kernel's test runs on every instruction set. A product's lanes are rows, and the eigenvectors' kernels are four lanes wide, so AVX2 and AVX-512 give the same digits. A processor without fused multiplication rounds differently, as ARM already did.
- The counted costs follow: 1 µs and 0.015 for each device, for each range of each set. They are these cores' times over 1.5, and were not measured on a Zen 5.

**A trap.** One multiplication by a reciprocal, in place of a division, changed 63% of the replayed fixes. A lone slice's leverage had been exactly 1, by which the meter of scatter knew that it had compared nothing.
Only a comparison of whole outputs finds such a thing, so make one after each change that should change nothing.

## What was not built

- **Subtracting each set from shared sums.** The sums are four products of a matrix and a vector, 2% of a set. The rest is the clocks' eigenvectors and the satellites' subsets, which depend on the set's own weights.
- **One set in each lane.** It would need every step written twice, since rooms and lost ranges give sets different shapes. By a count of operations, the eigenvalues gain as much from several shifts at once.
- **The long memories of the pool's check after the deadline.** A denial would come an epoch later, so the bound would cover less.
- **An allocator.** Its time is spread over more than 30 callers, none with over 45 µs.
- **No pooled storm when time is short.** A replay would need that in its record, and the search took under 20 µs a fix here.

## What stands in the way

| Work | µs | Lead |
|---|---|---|
| The layout's solve | 1,800 | About half of the grids are in by 1.06 s, and only the ties need the newest ranges. Solve early, or after the deadline, and take only the later ranges into the answer. The search for better places and the solid layout, 400, could wait in any case |
| Ties | 1,600 | Since 5ecaf860, a tie is no longer followed again after a change that it has seen |
| The layout's bound | 1,400, and more for each rung | The middle rungs could take the last one's geometry whenever the trial above passes |
| Sets of wrong peers | 75 each | No step has over 12 µs. Fewer sets need a proof that they cover the rest |
| The own sighting | 170 | It needs no peer, and could be made before the answer |
| A crowd's larger pool | | Most rows grow with the pool, so a flat cost needs a pool that does not grow |
