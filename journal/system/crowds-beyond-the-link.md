# A crowd that the link cannot carry

Runs are virtual, on the correlator signal, on one seed each. Rates are the shares of good fixes.

## The ledger named the wrong cause

It charged 98 points of `hard/turnstiles`, 35 of `arcade` and 12 of `slow-evening` to `repeater_possible`. We printed each device's test for a repeater and its census. The test nearly always passed, but any pass short of an exclusion gave that name.
It is now given only where the test trusts no peer, or adds over half as many wrong peers again. The medians were these:

| | Neighbours | Hidden, at most | Grids in time | Wrong | The cause |
|---|---|---|---|---|---|
| `turnstiles`, from 16 s | 98 | 193 | 24 | All | The margin for hidden neighbours |
| The same with a list: 48% | 98 | 0 | 29 | 19 | |
| The same with a list at 180 kbit/s: 97% | 98 | 0 | 50 | 19 | |
| `slow-evening` | 51 | 5 | 23 placed | 11 | 35% of the messages are lost, while 40% of the budget lies idle |
| `arcade` | 59 | 0 | 26, and 3 in a fifth of the seconds | 12 | The shared channel's rotation |

## Lossy links: a second copy

| `slow-evening` | Peers in a fix | Good | Lost to too few peers | Lost to the ride |
|---|---|---|---|---|
| One copy, at 400 kbit/s | 27 | 10% | 9% | 78% |
| Two from every device, at 400 kbit/s | 37 | 35% | 1% | 63% |
| Two while there is room, at 300 kbit/s (b75d4561) | 36 | 21% | 1% | 78% |

The first two count from 19 to 31 s, and the last from 23 to 34 s, since copies begin some seconds after the loss. The wire is unchanged, and old daemons drop the copy as a repeat.
The loss is read from the gaps between messages. A busy sender also leaves gaps, and copies would add to its machine's load, so the datagrams' numbers tell the two apart.
We first took a sender to be doubling for 5 s after any copy. Its single losses were then read as squares, and copies outlived the loss by over 15 s. Now only the message before a gap decides.

## Options that we did not build

| Option | Why |
|---|---|
| Signed grids passed on by others | A relay saves no bytes, since the signature is as long. On a shared channel it saves the 0.2 ms of a datagram and adds 48 bytes. A second hop of 650 ms is too late. |
| Sums passed on by others | A sum of *k* grids is wrong with the chance 1 − 0.8^*k*, and its relay can forge it. |
| Smaller grids | A message of 290 bytes has 114 of headers and signature, and about 60 of ranges. Halving the grid gives a quarter more peers, where `turnstiles` needs twice as many. |
| A random draw in place of the nearest | The last rung of 30 drawn from 98 still has 17 wrong, and ranging reaches few of the rest. |

## Counting a crowd by pips, which was reverted

A count within about 5 needs ten chances from each of 98 neighbours. Beacons of 114 bytes take 9 s of a whole budget of 110 kbit/s for that, and [pips](../position/silence.md) 2.6 s.
The margin also costs at 300 kbit/s. From 14 to 22 s after a hall of 160 starts, it has 126 hidden and 55 wrong among 87 peers, where a list would give 32.

d18f1e76 let a crowd that is listed whole listen to one group of pips for 7 s, and bounded the hidden by the strangers' pips with Chernoff's tail. That hall had 87.0% with it and 86.5% without, and 45a6df1e reverts it.

- The list was not whole. It had 134 of 163 at 5 s, and idle calls of 18 beacons a second found the rest by 13 s. Their pips swamped most counts.
- A pip does not name its cell, so it cannot send a call to its stranger. The calls that it starves find them more slowly.
- In the shortest windows at either end of a burst, each stranger's pip stood for dozens of arrivals, and the count leapt to over 1,000.

The lead is a pip that names its cell, so that pips find and calls only fetch. `turnstiles` would still lack good fixes for about 10 s after its crowd has come.

## The pool's size

A hall of 160 at 14 to 19 dB-Hz by beacons, with the places forced:

| | Peers | Hidden | Good | CPU of the whole run |
|---|---|---|---|---|
| Distances to 80 m, from 16 to 26 s | 91 | 83 | 86% | 142 s |
| | 61 | 16 | 72% | 120 s |
| Timestamps, from 14 to 22 s | 83 | 126 | 87% | 124 s |
| | 62 | 22 | 89% | 98 s |

Without timestamps the ride takes 13 points more from the smaller pool, so 64 stays a remedy for a crowded core, and is no default. With timestamps it loses nothing at this stage only because its spare bytes go to calls. The cost is flat from about 100 neighbours on, and not from 57.
