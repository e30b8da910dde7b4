# Direct sharing, against relayed sums and all-to-all

## The problem

300 kbit/s carries about 60 compact grids each way. Relaying sums through rotating peers could pool any number of
devices in fewer bytes, and sending everything to everyone shows what compactness costs. Which should ship?

## The race

All three are in commit `a41cc31`, as `bench/sharing` (`sharing_bench DEVICES LOWEST_CN0 DEATHS 10`), and were removed
afterwards. They ran on the same ten worlds (seeds and skies), 40 epochs each, with up to 20 observing devices: the
correlator-level signal, the device's own slices, gate and solver, references 10 m off on each axis, and the world's
delay, loss and byte cap.

- **Direct:** 860 ms of signal and a 90-byte report, to the 58 nearest on the ring.
- **All-to-all:** every complex tap of every bit, at 8 bits, to everyone, with the cap lifted.
- **Relayed:** 560 ms of signal, since two hops must fit. The roster is cut into groups and the sky into shards (2 shards
  of one group up to 60 devices; 6 shards of groups of 50 at 200, so that no burst passes the cap). Each pair has 1, 2
  or 3 summing peers, who change every epoch. A sum names its grids in a bitmap, and a receiver takes one sum a pair.

Relative geometry was the truth plus a modelled error (1.2 m for each device, 0.7 m for each pair), for all alike. Everyone
shared one roster, two seconds out of date. Both favour relaying.

Horizontal error, median / 95%, in metres:

| Devices | dB-Hz | Direct | All-to-all | Relayed, 2 replicas |
|---|---|---|---|---|
| 20 | 15 to 20 | 4.3 / 9.4 | 4.3 / 9.3 | 5.3 / 11.2 |
| 20 | 10 to 15 | 8.4 / 19.3 | 8.2 / 19.2 | 10.9 / 24.3 |
| 20 | 5 to 10 | 26.6 / 72.5 | 26.1 / 73.9 | 42.4 / no fix |
| 60 | 15 to 20 | 3.2 / 6.7 | 3.2 / 6.7 | 3.6 / 7.8 |
| 60 | 10 to 15 | 5.3 / 11.3 | 5.3 / 11.3 | 6.4 / 14.2 |
| 60 | 5 to 10 | 13.3 / 29.6 | 13.6 / 30.1 | 18.0 / 40.0 |
| 200 | 15 to 20 | 3.2 / 6.8 | 2.6 / 5.6 | 2.8 / 6.0 |
| 200 | 10 to 15 | 5.3 / 11.5 | 3.5 / 7.6 | 4.0 / 8.7 |
| 200 | 5 to 10 | 13.8 / 30.4 | 7.4 / 16.1 | 9.3 / 20.5 |

Mean load in kbit/s (worst five seconds), and CPU in ms a second for sealing, decoding, shifting, summing and solving:

| Devices | Direct | All-to-all | Relayed x1 | x2 | x3 |
|---|---|---|---|---|---|
| 20 | 94 (96), 0.10 | 2,891 (3,149), 0.92 | 26 (33), 0.03 | 39 (40), 0.04 | 52 (60), 0.05 |
| 60 | 265 (271), 0.29 | 8,949 (9,753), 2.7 | 26 (62), 0.02 | 40 (69), 0.04 | 53 (76), 0.05 |
| 200 | 262 (268), 0.32 | 30,167 (32,889), 10.6 | 88 (121), 0.11 | 163 (224), 0.17 | 238 (262), 0.23 |

When 30% of the devices die at once, at 10 to 15 dB-Hz: the share without a fix in the next two seconds, and the 95% error
in metres:

| Devices | Direct | All-to-all | Relayed x1 | x2 | x3 |
|---|---|---|---|---|---|
| 20 | 0%, 20.9 | 0%, 20.5 | 16% | 4.4%, 93 | 1.3%, 34 |
| 60 | 0%, 13.4 | 0%, 13.3 | 16% | 7.3% | 1.1%, 21 |
| 200 | 0%, 13.9 | 0%, 9.4 | 0%, 12.7 | 0%, 10.1 | 0%, 10.0 |

The race's direct sender had no grants, and reached 305 kbit/s at 200 devices when the dead came back. The shipped link
has them.

## What it showed

- Up to 60 devices, direct is within 3% of all-to-all on a thirtieth of the bytes. Nothing is left to gain there.
- Relaying pays for its second hop with a third of the signal: 12 to 35% more error at 60 devices. It also makes some
  peers matter more than others. Even three replicas lose fixes when peers die, and direct loses none.
- I expected relaying to lose at 200 as well, to the cap on bursts. It did not: with enough shards nothing was dropped, and
  it beat direct by 12% at 15 to 20 dB-Hz and by 33% at 5 to 10.
- That win rests on free geometry. A summing peer must know where its whole group is, and each receiver where it is
  relative to 24 summing peers who change every second. The neighbourhood solver needs each peer's report every second
  for that. At 158 bytes a datagram, reports among 200 devices come to 500 kbit/s before any grid. At 60 they come
  to 149, which takes most of relaying's saving in bytes.
- A summing peer with wrong geometry would shift several satellites for everyone at once. The bounds allow for one wrong
  satellite and for a fifth of the peers, each of small weight. This was not raced.

## Choice

Direct alone. It is the most accurate design that fits the budget with its geometry paid for, it loses only the dead
peers' own energy, and provenance is a list of the datagrams received. Relaying would be worth another look for crowds of
hundreds below 10 dB-Hz, if relative geometry could be had from far fewer bytes.
