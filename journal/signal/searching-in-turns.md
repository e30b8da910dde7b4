# Searching a tunnel in turns

## The problem

Forty real daemons took 35 ms a device-second in a tunnel, against 21 in the station and 27 to 30 in release b367a66. Two fifths of them searched around their last fix in every epoch, with the whole window, at about 42 ms a round.
All ran cold rounds in every eighth epoch, and without timestamps all searched always.

## Options

| Design | Verdict |
|---|---|
| A fixed few searchers, drawn at random | Not built. Among forty, a device whose signal returns alone would wait 7 to 13 s for its turn, and "never worse than alone" allows 3. |
| Everyone in one epoch of four, with the whole window | Not built. By the profile it leaves about 17 ms. |
| One epoch of four, with only the blocks that the device's last signal needs, and about one whole round in the crowd | Chosen. |

Only *companions* share: peers that had a like signal when this device last did, and are still heard. Deaf or departed neighbours therefore take no turn from it. Turns go by the rank of the id, so no epoch is left without a searcher.
A finder sets a bit in its next message, and all then search. A wrong peer can set it always, which costs what the old design did.

The window at the old reference keeps the length that it had, so a short fade ends as fast as before. The front end sleeps between turns.

## Result

`bench/sim/realtime/tunnel.py`, forty daemons. The figures include lossless gains of other work, which were few in the first row.

| Seed | b367a66 | In turns | Ratio | Median wait, s |
|---|---|---|---|---|
| Two different ones | 30.4 ms | 11.2 ms | 0.37 | 4 and 4 |
| 476717 | 27.2 ms | 10.1 ms | 0.37 | 3 and 4 |
| 106557 | 27.6 ms | 9.45 ms | 0.34 | 4 and 3 |

In virtual runs at the daemon's defaults, 62% of riders had a good fix in the third second after a tunnel of 40 s. Now none do, and 75% do in the fourth. With distances alone, 85% in the third became 92% in the fourth.
That second is the finder's call. [A call that carries the find](a-search-and-a-window-in-one-epoch.md) later won it back.
