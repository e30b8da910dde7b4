# A slow disk cost the pool a faint peer

**Found by** `Faults.ASlowDiskCostsSignalButNotThePeer/G`, after a redraw took one seed's use of the slow peers to 0.57. The fault was older: 8a684e8c has 0.58 on another seed.

**Cause.** Behind a sync of 500 ms a peer shares 0.38 s of signal, and by GPS alone its place is then too vague for the test for a repeater. A few vague peers share the wrong fifth, but only while no others are counted near a possible antenna.
In a faint crowd one to five mostly are. The slow peers were then set aside, though their grids were logged, sent and on the layout.

| Option | Why it was taken or left |
|---|---|
| Admit them uncounted | The bound would cover less |
| Count every vague peer as wrong on top | It widens the bounds of every faint crowd |
| Fewer false counts near an antenna, by the residuals | It is the better cure, but narrows a bound that no hunt has tried |
| **Count as wrong on top only those whose part is short** | It acts only behind a slow disk or a like cause, and covers no less |

Over 16 seeds the use of slow peers goes from 0.82 to 0.94, and the worst from 0.57 to 0.83. The median strict bound goes from 122.5 to 124.2 m, so the peers are kept at a small cost and with no gain in the bound.
