# Searching every place within the limit

**Problem.** The cold search summed the satellites only within 300 m of the assistance. Farther off, five satellites had to show alone.
So `life/station` waited 14 s for a good fix, and `life/weak-start` had none in 90 s.

**Decision.** Each guess at a carrier and a bit edge is summed at every place within the assistance's limit. A [pull-in](pull-in.md) then judges the best cells.

| Choice | Why |
|---|---|
| A hexagonal lattice, 160 or 220 m apart | It needs fewer points than a square one. The pull-in fits the rest. |
| Scores of one byte, summed with Highway | A vector holds twice as many as with 16 bits. 720 places, 10 satellites and 4,096 clocks take about 0.2 ms. |
| Passes of 6 blocks, then 14, then the whole window | A moderate signal need not wait for the pass that a faint one needs. |
| A crowd with timestamps starts at the whole window | One find serves all, so the crowd can afford the depth. |
| Each device shuffles its own guesses | The work is divided with no message, and before discovery ends. Some guesses are tried twice. |
| Quick rounds run beside deep ones | Taking turns cost whole seconds. |

The second looks, the split of a round by the code's run, and the eager threshold are deleted.
The long search and the [ballots](cold-start.md) stay, because they do better at 10 dB-Hz and below.

## Results

Waits are seconds to the first good fix, as median and 90th percentile. They come from `canopy plan --signal correlator --no-solo` at 8ba12400, which is before the roll call. No run had a violation.

| Scenario | Before | Goal | After | Runs |
|---|---|---|---|---|
| `life/station`, from cold | 14, 15 | 7, 10 | 9.5, 10 | Its first 20 s, under 16 skies |
| `life/weak-start` | No fix in 90 s | 15, 30 | 17, 17.5 | Its first 36 s, under 8 skies. 4 of 492 waits did not end |

Both medians miss their goals. The signal is found in the first second at the station, and in 3 to 5 s in the weak start.
At the station, discovery then kept the bounds wide until about 8 s.

On samples, a device at the station spends 0.53 s of CPU in the 8 s to its median first fix, against a goal of 0.9 s. That is one profile of 40 devices.
The old search had a lucky draw in the same run: its first fix came after 9 s, and it spent 0.59 s in 15 s. So a second of searching costs more than it did.

## What is left

A straggler with eight faint GPS satellites took 35 s to its first fix, and 41 s before.
