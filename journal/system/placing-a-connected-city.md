# Placing a connected city

## The problem

Every large run so far fell apart into lines that never met, so a machine talked only to its own team of 32. In a city, trains join each station to the next. Three things in the runner then grew with the city, or were far too large:

- A venue counted as near every venue within the sum of its rides, in any direction. That is 3.6 km for two trains, or about a dozen blocks of the city.
- One connected group was dealt out over the teams in the order of the file, and one large venue made every team as large as its own.
- Each machine's `run.json` listed the whole city's used devices and riders: 0.8 MB at 40,000 devices and 2.1 MB at 100,000. It is rewritten whenever a partner falls silent.

## The scenario

`scenarios/city.toml` is a lattice of blocks, each with eight stations and passages and three trains. It needed no new key. A lattice is centred on the origin, so it shifts by half a block as its columns go from odd to even.
The stations lie on a grid of half a block, so the interchange's trains start from a station at every `--scale`.

A tree of lines would have given each team two neighbours. We chose the lattice because it is the harder case, and a real network lies between the two.

## The design

1. **Meetings** (`world/meetings.cpp`). A venue is a box that its rides carry along. Two venues are near if their boxes come within link range at the same time, and halving the run finds the first and last such second.
2. **Districts** (`realtime/districts.cpp`). A group that is too costly for one team is cut in two, again and again, by the straight line that parts the fewest pairs of machines for the sizes of its sides. Each side gets machines in proportion to its cost, so no cut need be even. Cuts use the scenario's own coordinates, which every processor rounds alike.
3. **A multicast goes only to the machines of venues that are in reach just then.** That is 1 to 3% more copies than the devices' true places need. Between meetings, partners exchange only two greetings a second.
4. `run.json` keeps only the machine's own used devices, and the riders that they can meet.

Partners of one machine, with the share of a device's fellows in its venue that lie on its own machine. These are worked out for seed 1, on every 13th machine:

| Devices, machines | Teams of 14 to 32: mean, most | Fellows | Teams of 11 to 24 (kept): mean, most | Fellows | Fullest machine over the mean |
|---|---|---|---|---|---|
| 10,000, 250 | 114, 205 | 2.3% | 82, 156 | 3.8% | 1.05 |
| 40,000, 1,000 | 127, 244 | 2.2% | 99, 189 | 3.5% | 1.06 |
| 100,000, 2,500 | 148, 223 | 2.1% | 102, 154 | 3.8% | 1.08 |
| 100,000, 1,000 | 141, 227 | 2.2% | 100, 168 | 3.9% | 1.06 |

We had guessed at four teams' worth of partners with teams of 32. But a district of a plane has five or six neighbours, and a train of 40 lies on its whole team. So the smaller teams won: a third fewer partners and a third fewer copies of each multicast, for 1.5 points more neighbours on one machine.
The smallest city has fewer partners only because more of its districts lie on the edge.

| Not built | Why |
|---|---|
| Forwarding between teams through one counterpart | A machine would have about 30 partners, but one machine's failure would silence others' devices |
| Cutting only at quiet halts | It suits one scenario |
| Districts for groups that a team can hold | Like lines would gather on one team, and their trains all search at the same time |

## What it costs

One share ran for 20 s on two cores, with its partners absent and no used devices. Its bytes are therefore only beacons and greetings.

| City, machines | Its devices | Partners | kB for each device-second | The runner's peak, MB | Seconds to be ready | `run.json`, kB |
|---|---|---|---|---|---|---|
| 40,000, 1,000 | 41 | 90 | 5.2 | 39 | 0.13, and 0.22 before | 82, and 842 before |
| 40,000, 400 | 102 | 125 | 4.1 | 54 | | |
| 100,000, 1,000 | 102 | 98 | 4.6 | 68 | 0.37, and 0.48 before | 114, and 2,104 before |

Every machine still draws the whole roster, which takes about 0.24 kB and 4 µs for each device of the city. That is the one cost that grows. It is small beside the 6 and 13 s that the earlier day of 41 and 102 devices takes, and beside the 340 MB of a runner with 41 on samples.

Whole small cities also ran on loopback, with two devices in each venue and four in each share. With 51 and 90 shares, the median share had 16 and 20 partners, sent 1.1 kB for each device-second in both, and took 23 MB in both. No promise broke, but 90% of the epochs were missed on five cores, so those bytes are low.
A first try with 179 shares on one disk stalled it, because each share syncs its whole file system every 5 s.

The worlds of existing scenarios are the same: virtual runs of `lines.toml`, `metro.toml` and `life/commute.toml` gave the same outputs, truth and logs. The checker excuses a claim near a clock's step, and "near" is now narrower where there are rides.

A connected city is one group, so `--stagger` does nothing for it.
