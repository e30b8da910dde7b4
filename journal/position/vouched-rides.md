# Hosts vouch for a guest's ride

## The problem

[Guests](../system/guests.md) were to have 90% good fixes. They had 81% in virtual time, and 14 to 28% on hand-started daemons. These are the median terms of their bound among 30 receivers, on seed 9101 at 182d96dd.

| | Virtual time | `field_bench` on four cores |
|---|---|---|
| End of the hosts' signal | 0.86 s | 0.73 s |
| Age at the fix of the hosts' ranges; of the guest's own | 0.39; 0.25 s | 0.50; 0.29 s |
| Ride by the ranges | **47 m** | **63 m**, and 120 m in a tenth |
| Ride by the pool's power; until the signal | 21; 12 m | 34; 15 m |
| Errors beside the ride | 16 m | 15 m, and 24 m in a tenth |
| Good fixes | 92% | 28% |

So the reach was the age of the *hosts'* ranges, plus 8 to 12 m. The pool's power shows only a ride of nearly all hosts, so ranges had to tie nearly all, and that many come back only if they are made early.
I looked for a term that was counted twice, and found none. The long tail had [another cause](../bugs/rounds-of-ranging-were-lost-whole.md).

## The design

A host states in its message what its own window leaves open, which takes two bytes. The guest then needs ties to only two hosts that cannot be wrong together. [The manual](../../docs/derivations.md#rides) has the argument.
A few late ranges are now worth more than many early ones, so a host spreads its round from 0.26 to 0.13 s before its message. A guest times its own round by the delay that it measures.

| Option | Why it was not built |
|---|---|
| The guest ranges on both sides of the fix's instant | Its doubt of the time, 0.18 to 0.22 s, takes nearly all of the 250 ms, and a result takes up to 0.3 s |
| The guest judges each host by its grid's power | One grid's power is known to about 10%, which leaves 53 m where the host's blocks leave 38 m |
| A second, late message with ranges alone | It costs each peer 40 more signatures a second, and by estimate gives only 55 m |
| More vouchers than can be wrong, always | Seven ranges tie about four hosts in the worst direction, and eight may be wrong. It is used where it does suffice |

Two forgers of different groups who ride with a guest can vouch falsely. By argument, two could already hide a ride by repeating old ranges, since [paths through `k + 1` reporters](rides-of-any-subset.md) were never built.
The simulator's forgers now state a reach of zero. They cannot repeat old ranges, so that comparison is not shown.

## Steps

These runs have 24 guests on that seed, in virtual time. To resemble busy daemons, hosts end their signal at 0.68 s and guests answer 60 ms early. Five points are noise.

| Step | Good fixes |
|---|---|
| Vouching, with the hosts' round 0.27 s before their message, as it was | 50% |
| The same if any two hosts sufficed, which a repeater forbids | 74% |
| The same with 7 or 8 favourite hosts, or other costs for choosing them | 38 to 51% |
| The guest's round later, so that a tenth or a quarter of its results are late | 43%; 30% |
| The hosts' round 0.23, 0.20, 0.17 or 0.14 s before | 65%, 80%, 78%, 52% |
| Two rounds, 0.10 to 0.13 s apart | 75 to 78% |
| Vouchers also exclude an older ride, with one round at 0.16 s | 84%, but 88% with usual hosts |
| That, with the round spread. Kept | 80%, and 94% with usual hosts |
| Two antennas told apart by three deviations, where four are kept | One point more |

I had guessed that the guest's own eight ranges would suffice. They do in under half of the seconds: a tenth are lost, three tenths are blocked, and each direction needs two.
Vouching alone took the hand-started run only from 28% to 33%.

## Results

Skies 5201 to 5208 of `equipment/guests`, on correlator outputs, with no violation:

| | Guests | Their worst sky | Their median bound | Receivers |
|---|---|---|---|---|
| 182d96dd | 81.0% | 41.3% | 65 m | 99.0% |
| 23012347 | 86.8% | 73.4% | 61 m | 99.6% |

On hand-started daemons, 8 guests stood among 30 receivers for 60 s. Other work kept all four cores full, and the machine's load was three to six times its cores.
Each run has the sky of its minute and its own load, so only the direction is sure, and the receivers' cost is not measured.

| Code, and what the driver does with a request that finds no turn | Guests on seeds 9201, 9202 | Their median bound | Receivers, and their missed seconds |
|---|---|---|---|
| 182d96dd, holds | 2%, 17% | 93, 84 m | 94%, 97%; 4%, 1% |
| 23012347, holds | 18%, 54% | 84, 74 m | 81%, 96%; 16%, 4% |
| 23012347, drops | 48%, 27% | 75, 84 m | 98%, 91%; 1%, 7% |

**The target is still missed.** In the traced run, half of the hosts were hurried, and they ended their signal at 0.70 s. Guests waited for a core too, and fused at 0.92 s where virtual time has 1.05 s.
Their own ranges were thus 0.38 s old and their hosts' 0.49 s. Devices with a CPU each should come near the simulator, and have not been measured.

What is left to try: let a voucher's sky position tie the other hosts until the signal, as a receiver's own does. That term is over 65 m in a quarter of the bad seconds of that run.

In 92 audited runs, guests and some of their hosts hopped at up to 100 m/s from random instants. In most, those hosts were under a repeater, lied, ranged badly, faded or forged. No claim was false, and a guest's worst error was 0.78 of its bound.
A hunt of 21 scenarios from seed 6400001 found nothing, which is too few to say much.

## Without multicast

Vouching does not make fewer hosts do. With 160 guests on seed 5401, all 40 hosts give 18.5% good fixes, 30 give 18.4% and 24 give 7.8%. Even 24 leave bytes for only 38% of the seconds.
With 32 guests all are served, and they have 89.3%, against 86.3% before.
