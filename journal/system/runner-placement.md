# Placing venues by their cost, and staggering their seconds

## The problem

In the run on 1,000 machines, all ten interchanges lay on 63 machines and had 30% good fixes. The runner filled the teams one after another by the number of devices at the start, and
the first mend shuffled the venues by steps of the golden ratio. That left three faults:

- A team took a whole venue if half of it fitted. With an interchange of 2,000 devices, one team could get 1,000 too many.
- A crowd that came later counted for nothing.
- A device in a hall counted as much as one alone.

Apart from that, a machine missed deadlines with a third of its CPU idle, because all its devices compute their fix in the same 200 ms.

## What a device costs

Real processes at 08e03ce5, on samples, for 45 s, one run each on a busy machine:

| Devices in its venue | 1 | 10 | 40 | 120 |
|---|---|---|---|---|
| `canopyd`, ms for each device-second | 13.0 | 15.3 | 19.0 | 21.2 |
| The world | 4.5 | 4.4 | 5.0 | 4.9 |
| Both, over a lone device | 1 | 1.13 | 1.37 | 1.50 |
| 1 + 0.05 √peers, with at most 100 peers | 1 | 1.15 | 1.31 | 1.50 |

The first guess was a straight line, of 0.4% a peer. It gives 1.16 at 40, where most of a metro's devices are. The model leaves out that a device in a tunnel or at a cold start searches, and
that a train has the peers of its platform.

## The placement

The costliest group of venues goes first, to the team with the least load for each machine. The small ones come last and even out the rest. A group moves on to another team only when its own
has 105% of its share, since a split group gives machines more partners. If one venue is more than a team's share, there are fewer and larger teams.

With an interchange of 2,000 beside 20, 90 or 150 stations on 96 machines, the fullest machine now has under 1.15 times the mean number of devices. So it has when 900 devices enter one station late.
No run on many machines has used this yet.

## The stagger

Venues that can never hear each other are separate worlds, so the runner may start them at different instants. There are four shifts, a quarter of a second apart. Each has its own clock, signal threads and
lanes, so the relay, the recorder and the supervisor did not change. Only three things cross between the run's time and a shift's: a partner machine's silence, the count of late datagrams, and the
audit's check of a stated deadline.

| Option | Why not |
|---|---|
| A clock for each device, with any lag | Every loop over a lane's devices would need each one's time, and the recorder would have no quiet part of the second for writing. |
| Shifting only the daemon's work | The deadline is the promise, and it follows the satellites. |

Nine stations of 20 to 60 devices, about 355 in all, ran for 50 s on 8 cores of a quiet machine, three times each and in turn. The daemon was that of 08e03ce5, which sheds no load.

| | Good fixes | Missed | Median latency |
|---|---|---|---|
| All seconds aligned | 37, 40 and 47% | 49 to 57% | 194 to 202 ms |
| `--stagger` | 70, 81 and 91% | 6 to 21% | 162 to 166 ms |

That load takes all of the 8 cores, so what the stagger leaves is a plain shortage of CPU. It is off by default. Real devices do not share a processor, so it says nothing about the daemon, and would flatter
every figure of overload.
