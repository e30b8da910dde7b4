# Finding a fair draw of any crowd: the roll call

## The problem

All beacons went to one group, a dozen a second in any crowd, and every peer counted as wrong until most of the crowd was listed. A crowd of 200 stated 10 km for 38 s, and 60 arrivals cut
the good fixes of a station of 40 to 20%. But the draw needs only one arc of the ring. A prototype that cut the ring into cells started 2,000 devices in 7 s. It had no margin on its counts, and could pass the budget.

## What we built, and why

| Choice | Reason |
|---|---|
| One beacon a second, to group 0 *or* the cell | The prototype sent both. Everyone hears group 0, so a listener loses nothing, and a group of up to 11 sends what it always did. |
| The hidden are a function of the calls and the news (`CallRecord`) | The prototype had alarms, floors and five figures for each cell. Removal sampling gives one bound with a stated risk. |
| The risk of those counts is 1e-3 | At 4e-9, silence for 4 s still leaves nine hidden, and every small group would lose its pooling. A neighbour that is cut off defeats any count anyway. |
| A beacon states its sender's age | Devices that started inside a window say nothing about those that were missed before it. On paper this halves the hidden while a train unloads. It also lets a crowd that switches on go uncounted for up to 4 s. |
| A call leaves room for 320 unknown devices | The budget counts lost beacons, so a cut-off device that joined all cells would pass it. The same room pays for 2,000 for 0.8 s. A lone device at 300 kbit/s still joins 121 cells. |
| Devices without signal take at most a sixth of the places from peers with signal | None at all would leave newcomers uncited, and so unable to trust any message. Its gain was not measured by itself. |
| Nine draws of fixed sizes, which share the risk | Choosing the best of all sizes would multiply the risk by about 15. |

## What failed

Loads are the worst 5 s over the budget, in tests of the link alone with one seed.

| Try | Result |
|---|---|
| Join all cells at the start, and leave on a flood | The quickest, but 2,000 that start together load a link 1.20, and 1.83 at 60% loss and 0.7 s of delay. Hence the account, by which peers repay an overrun. |
| Size every call for 60% loss until the loss is measured | 0.92 and 1.13, but 300 devices at 100 kbit/s had 6 peers after 7 s, where the test asks for 18. |
| Count news that was still on its way from cells just left | The next call seemed several times dearer. The draw of 2,000 still hid 85 after 6 s, against 12 in the end. |
| Measure the loss in the first second | Senders that were just listed owe no beacon yet, so the loss seemed 75%, and peers repaid a debt that did not exist. |
| Measure the loss by listed senders alone | Fast forgers are listed first and lose nothing: 1.03. Late news now counts as loss. |
| Idle calls strictly in turn | They stayed in far cells for seconds, and 900 arrivals beside 300 went unnoticed in the draw for 3 s. Each call now has one cell of the draw. |
| Forget after five beacons at any loss | 0.66% of the counts were too small at 60% loss. |

Four tests of the load, the counts and the peers passed or failed by a few percent as these were changed, so they have little slack.

## Figures

Virtual runs on correlator signal, each on one seed and one sky. None had a violation or a link over its budget.

| Case | Result |
|---|---|
| `life/trainload`: those already there, in the 10 s after the train begins to arrive | 99.8% good, from 20% |
| `life/station` from cold | 95% good in its 7th second |
| 60 start together, with fine assistance | 98% in the 5th second |
| 200 do, on the first version | 92% in the 6th second and 99.5% after it, with 85 peers. With a list, 100% with 97 peers |
| 60 become 120: the worst 5 s of the 60 | 90%. The envelope lets 24 of them be wrong, which forces no loss |
| 60 become 180 | 8%. It lets 36 be wrong. They also kept only about 32 of their 59 peers, so a part of this loss is ours |
| 2,000 start together, on the link alone | One is hidden in a draw of 120 after 2 s, and the count allows for 12 after 6 s. Each lists about 330 |
| A fifth forge and beacon fast, or fall silent, while half of the rest lose 60% | No false claim in 1,571 fixes |
| `open/unlisted_fifth_under_a_repeater`: seeds that break a promise | 3 of 250, from 3 of 108 |

Whole devices were not run at 1,000 or 2,000, nor in `life/crush`.

## What remains

- **300 devices on 1 Mbit/s** have no good fix in their first 16 s, with or without a list. A message of 300 bytes waits 0.78 s for its turn, so even after the shortest window half of them come late, and a cold start's messages
  wait over a second and are dropped. Beacons are rationed, but that is not the limit. Messages of about 255 bytes, by fewer rangings in each report, would fit. We did not try it.
- **Idle calls cost about a tenth of the peers** of a full link, and change the joined groups every second. The kernel's membership reports for that are in no budget.
- **A passer-by** still counts as ten possible witnesses. With a beacon each second, nine of ten go unheard for 4 s with a chance of 1e-7, which is the whole risk of a fix, and far more often on a thin link.
- **A former crowd keeps its fifth.** No beacon shows whether it has left or is cut off.
