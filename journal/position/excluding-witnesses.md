# What a neighbour must show to be no witness

## Problem

The check of claims found the census wrong in both directions. It claimed under ten witnesses where there were ten: after a ride, after a fade, and on the worst
link. And it kept a sound device at 10 km, where the device owed its solo bound: among deaf neighbours without timestamps, and on late links. A longer patience mends the first kind
and worsens the second, so each earlier adjustment had only moved the fault.

All the cases had one cause. The census decided by elapsed time: deaf after 17 s, gone after 3 s, and a witness on any link that delivered at all. All runs here are virtual, on the correlator signal.

## Decision

Every neighbour counts until evidence excludes it, and each of the envelope's three conditions gets its own evidence (621e382).

| Condition | Evidence | Scenario that needed it |
|---|---|---|
| Signal, with clocks | It has followed this device's steady signal and shown none | `faint_witnesses_after_a_ride`, `witnesses_after_a_fade` |
| Signal, without clocks | It states a limit from a search of its own | `strong_device_among_deaf_ones`, `deaf_crowd_without_timestamps` |
| Delay | Its stamps, if both clocks know the time | `late_links_widen_the_bound` |
| Loss | Only the silence of all, on a lossy link | `witnesses_on_the_worst_link` |

Holding a lost signal's weight costs nothing that is owed. Neighbours that have shown 5.5 witnesses' worth have already raised the latch, and fewer cannot open the hypothesis.

## Neighbours without clocks

Such a neighbour can take the place and the Doppler shifts from a strong peer, but not the clock. That leaves 4,096 code cells, 9 frequencies, 2 bit edges and 13 places, or a million cells.
At 10 dB-Hz one second gives the right cell about 2 deviations, where noise reaches 4.7. So the search adds up seconds, and moves each guess's replica by the drift that its frequency
implies. Eleven devices at 10 dB-Hz reached 6.4 deviations on average after six seconds, where our model of the losses gave 5.3. We kept the model, as the safer figure.

The search is centred on the assistance, and not on the peers' place. The count matters only if the strong device's signal has been moved, and then its place is the wrong one.

A stated limit counts 0.6 and not 1, because it needs no room for noise. At 1, churn alone kept `deaf_crowd_without_timestamps` open: its neighbours stay 31 s, so 42% of 13 were always new.

## What cannot be told apart

The limit falls as 2.75 / √t, which is 0.69 after 16 s and 0.45 after 38 s. A crowd of *n* is excluded once that is under 9 / *n*. So 20 s decide about 13 neighbours, and the whole search about 20.

No better detector closes the gap. Thirty-two neighbours at 5 dB-Hz are ten witnesses. In 18 s each gives its right cell 2.8 deviations, or 5.5 with no loss between cells. A search learns
anything only if half the square of that passes the logarithm of its cells, which is 13.8. We have 3.9, and a lossless search at several times the CPU would have 15. Their clocks and frequencies
are independent, so they cannot pool. The pilots would add 16 satellites, and multiply the cells by the 41 milliseconds of their secondary codes.

A device then owes its solo bound among deaf neighbours, and a true bound among faint ones that look the same. We fail closed. `open/large_deaf_crowd_without_clocks.toml` is the price.
In `regressions/liars/faint_crowd_without_clocks.toml` the neighbours have 7 dB-Hz, the loss is 60% and the room is under a liar. There the solo bound is broken 1.86 times, and the pooled one holds.

## Wrong guesses, each found by a harder scenario

| We assumed | What showed otherwise | Mend |
|---|---|---|
| A witness shows most of its power | Ten at 10 dB-Hz with half a sky counted 3.5, and 32 at 5.1 dB-Hz counted 4.5: 28 and 4 false claims | A neighbour that shows a quarter may be a whole witness. Eight such are still over three witnesses, so nothing owed is lost (ec104a2) |
| A named grid proves that its stamp is right | With assistance good to 2 s, messages that were timed before the time was found made 23 witnesses late | Both clocks must have known the time in that epoch (4ea0bf8) |
| One timely message shows a quick link | With delays of 50 to 2,370 ms, 5 of 23 were timely by chance, and their later lateness raised the latch | Up to three in a row (f7ee488) |
| A unicast's second is stamp enough | On slow links peers send early in their second. At 750 to 1,300 ms, all 14 then seemed timely | An early message says in which eighth it left |
| A neighbour's 17 s count from when it was first heard | 14 faint ones restarted at 12 s, and were deaf at 20 s | A restart begins them again |
| The loss changes slowly | 3 s after a step to 60% its mean was 7% | The larger of a long and a short mean (f7ee488) |
| Neighbours follow whoever has a signal | They gave up a finder after 4 s, and it had no fix to keep them because it was waiting for them | A clear find is never distrusted (f7ee488) |

## Tuners

Twelve witnesses at 10.5 dB-Hz, with tuners up to 500 Hz off, show nothing where they are told to look. Eight seeds:

| Design | Seeds with a false claim |
|---|---|
| Add up ten searches of the carrier | 5 |
| Also keep following a clear find | 5 |
| Eight searches of the whole window, once the finder knows the time (b72d90d) | 3 |
| The hardware states its tuner's limit, and the neighbour states what that may hide (7751dc5) | 0 |

Better searches only moved the edge. A device cannot know that it is deaf unless it knows that its tuner is right, so that became a fact of the hardware. Twelve deaf neighbours with such tuners
are excluded after 18 to 20 s, and larger crowds join the limit above.

## Not mended

A loss of 86% is not told from 60%. The link sends less to a peer that it does not hear, so the gaps between messages do not measure the loss exactly, and 20 s give about 18 of them.
