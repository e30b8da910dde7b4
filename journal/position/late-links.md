# A pulse on late links

All runs are in virtual time on the correlator signal.

## The problem

In `open/timely_by_chance_*`, datagrams take 50 to 2,370 ms, so no neighbour is a witness. Yet 8, 13 and 6 devices stated 10 km for a second or two. [Two tries](repeater-test.md#two-corrections-after-the-review) had failed, and the tests' ceilings had been raised.

A trace of every datagram gave the arithmetic. A neighbour is excluded by a late datagram that it sent in the last 4 s, and it sends four in that time. They fail to prove lateness with chances of about 0.92, 0.5, 0.34 and 0.34,
since the newest are still on their way. So 5% of 22 neighbours seem timely, beside one that is cut off, and five do in 2 to 3% of the seconds.

## The options

| Option | Expected or measured | Verdict |
|---|---|---|
| Clear neighbours by earlier grids or places | | Unsound. A repeater outside the envelope may pause at the window's start and resume inside it, as in `repeater_resumes_as_a_late_link_recovers` |
| Poll every 10 ms, so that a transit is known 70 ms better | By arithmetic, 2.3 times fewer such seconds | Too little. Not built |
| Show from the window's first 0.2 s that the signal has not moved within it, so that a fifth datagram counts | By arithmetic, 30 times fewer | Power places the signal only within a chip, so the bound would be some hundreds of metres. Not built |
| Send a second, empty datagram each second (chosen) | The chance for one neighbour falls from 5% to 0.4% | It adds evidence, and changes no rule of the bound |

## What it gains and costs

| | Before | After |
|---|---|---|
| Devices that are worse than alone, in the three runs | 8, 13, 6; with that day's new wire format, 8, 9, 11 | 1, 1, 1 |
| Seconds with over 1 km, in the run with GPS alone changed to unicast | 15 | 1 |
| Highest link load in that run | 78 kbit/s | 101 kbit/s |

The one that is left is the device that is cut off. Its listed neighbours are silent, which is the twin of `five_listed_neighbours_are_switched_off`. The ceilings are now 2, and 0 by sound bounds.
`late_links_widen_the_bound` passes as written too. Its run with GPS alone stays open: it passed on some of that day's commits, and on others one device had 1.6 times its solo bound.

A device pulses only while most of its neighbours' datagrams are sometimes late and sometimes not. Pooling hardly works on such a link, so the bytes are spare, and a wrong fifth cannot bring it about.
Where only a few datagrams in a hundred are late, five neighbours still seem timely. Their datagrams are then those of a link that is timely for 4 s.

One more cause stays. A weak device that doubts its time forgets which datagrams were late, and the census is taken before the time is settled again. Its first fix after that states 10 km.
`late_unicasts` met that on its other seed on one commit, and gave one such second with GPS alone on another. Keeping the evidence through the doubt would be wrong after a step of the oscillator that the assistance hides, so it was not done.

## The three breaches in the sound bound

Where the sound bound was over 2.5 times the solo one, the fix had used no peer. Nearly every such leap had one of two causes, and the solo run had more of them, in other seconds: 38 against 22.
A level that passes 250 m grows by the width of an image. And in these strong echoes a device loses its lock now and then, and its first fix after that is by GPS alone, with about 1,100 m. Each run had three of those.
So the comparison had met noise, and the peers had widened nothing.

## Why the regressions change sides

`late_unicasts` and `late_links_widen_the_bound` were run on 18 and 12 new seeds, a third of them with GPS alone. All 20 runs with two systems pass. Of the 10 with GPS alone, 4 have a device with 1.3 to 1.5 times its solo bound.
The first such device of each was looked at. Two had their first fix after 10 s, and two had gaps in their fixes. Each must then allow for a jump, and its bound of about 1,300 m comes from the doubt of its own signal.
That is the known cost of a late find or a tunnel, and the late link only keeps witnesses from ending it. So a run with GPS alone passes or fails by when its weakest device finds the signal.

In those 30 runs the census doubted the time in 8 device-seconds after the start, and none of them made a breach. One commit also gave a single `unconfirmed` in `late_unicasts` with GPS alone, which these runs did not repeat as a breach.

## A breach that the checker missed

The device that is cut off in `timely_by_chance_other_seed` stated 10 km for 25 s, and the run passed. Four missing solo fixes left it no steady second, and only 19 seconds had a fix in both runs, where the median needs 20.
The checker now also counts the seconds, steady or not, whose bound is three times every solo bound about them.
