# Reaching anchors after a tunnel

## The problem

Riders came out of a tunnel beside anchors, and stated 10 km for many seconds. Requests that went unanswered in the tunnel rested an anchor for up to 16 s.
On radios with eight sessions, fellow riders also held all of them, and a session takes 10 s to lapse.

## The trials

Three groups ride 320 m through a tunnel of 20 s. A car of 3 and a tram of 12, both under 32 m across, stop among anchors. A train of 22, which is 110 m across, stops where there are none.
These are good and sound rates in the 16 s from the signal's return, on seeds 1 and 2, in virtual time on the correlator signal.

| | Car | Tram | Train |
|---|---|---|---|
| Before | 48, 50; 31, 35 | 0, 28; 0, 43 | 32, 82; 22, 64 |
| Misses are forgotten after 80 m | 83, 83; 88, 88 | 1, 33; 2, 47 | 30, 83; 18, 68 |
| And all free four sessions in the tunnel | The same | 45, 46; 32, 45 | 8, 42; 4, 22 |
| Only groups under 60 m across free them | The same | 45, 46; 21, 34 | 33, 83; 18, 66 |
| Those take them back 4 s after the tunnel, not 10 | The same | 45, 45; 22, 36 | The same |
| Those free only three | The same | 26, 31; 14, 57 | The same |

## The choice

Freeing sessions halved the train's sound rate, because a wide group's bound needs its layout. A tight group needs little layout, and cannot exclude a repeater without anchors. So the layout's width decides, and the sessions come back after 6 s.
In `hard/ferry-terminal` from 16 s, on seeds 11 and 12, the tram's good fixes go from 3 and 7% to 8 and 22%, and its sound rate from 50 and 45% to 72 and 67%.

**The cost.** Twelve riders within 20 m, at 22 to 26 dB-Hz, went from 1% good fixes to 46% over three seeds, and from a sound rate of 98% to 93%. They would pay that at a stop without anchors too, wherever a bulletin lists any.

**What is left.** Four anchors, of which one may be wrong, give the tram 60 to 110 m. One rider of nine waited 10 s for its first anchors. A wide train still reaches anchors only as its sessions lapse.
