# Guests

## The problem

Most phones cannot take samples. Such a device should still get a fix with a true bound, and cost the receivers nothing, even if all guests forge.
The target was 90% good fixes for 160 guests among 40 receivers. They get 81% with multicast, and 16% without.

## The design

A guest runs the receiver's own core without a correlator, so it fixes as a device without a signal does. Three things are new.

| Choice | Options | Why |
|---|---|---|
| Keeping guests out of counts | A test in the census, the pool and the layout, or one gate | Every datagram under a guest's id ends in `GuestDesk`, so nothing behind it can count one. |
| The time | The assistance's; hosts' stamps; a round trip | A stamp bounds the time on one side only, and a deadline needs the other. A pass echoes a nonce, and so bounds both. Marzullo's intersection allows for the wrong hosts. The interval is 0.17 to 0.2 s wide, and the guest answers early by that. |
| Grids without multicast | Copies in turns, or relays among guests | All copies would take 29 kB/s of each host, which has about 14 to spare. A second hop would miss the deadline. Half of the grids give no narrow bound, so all hosts serve the same guests at one time. |

## The ride

Nearly every second that is not good has a bound that the `ride` hypothesis sets. The last second's ranges must hold the guest in every direction, with any one of them blocked.
What remains is mostly guests on the crowd's rim, whom a range that shrinks holds only loosely.

These steps were measured under one sky, with 40 receivers and 24 to 50 guests. Differences of three points are noise.

| Step | Good | Kept |
|---|---|---|
| Receivers without a signal, before | 36% | |
| Guests that range with random hosts | 51% | No |
| With hosts that surround them | 69 to 74% | Yes |
| Requests aimed at the hosts' steps | 78%, and 4 ms | No: "Stop aiming a guest's requests at its hosts' steps, which gains 4 ms" |
| All eight exchanges at once | 81 to 83% | Yes |
| An answer 20 ms later | 86% | Yes |
| 6, 5, 4 or no favourite hosts | 90, 92, 91 or 86% | Five |
| Hosts that send 40 ms earlier, or range all at once | 3 or 2 points more | No: receivers would pay |
| A second pass over the greedy choice of hosts | 91% against 95%, on another seed | No |

That sky and that small number flattered: 16 skies with 160 guests and churn gave 81%, and 61% at worst.

## In real time

With 40 receivers and 20 guests on four cores, guests had 20 to 25% good fixes in four runs, and a median bound of 82 m. Virtual time gives that scenario 86%, and 51% with CPUs eight times slower.
Receivers that share cores answer 100 ms earlier and ask for a head start, which moves their ranging earlier by twice as much. The guests' bound followed it, from 71 m at a message sent at 0.86 s to 89 m at 0.70 s.

Two cures gave 29 to 30%, and were not kept. Hosts with guests ranged later, which gained up to 10 m but was not tried on slow links. Guests allowed only for lateness that came twice in a row, which missed 5% of the deadlines.
Two hundred daemons overload four cores, so the full crowd has not been measured in real time.

A guest took 1.65% of a core and 13 MB. A receiver took 2.05% beside 20 guests, and 1.92% without.
