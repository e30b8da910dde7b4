# The world's keys for a rider's day

## The problem

Every simulated device was new from the factory, ranged with any number of peers, rode only east, and stayed in one venue. A rider's phone has a data
folder from yesterday, and that folder can decide its bound. The contract names five keys for this, each in one line. This entry says how those lines were read.

## `device.used`

| Option | Why not, or why |
|---|---|
| Write a state record by hand | The simulator would have to know the device's format, and would go stale with each change to it. It also tests what we believe that a device writes. |
| Run the device alone for a day | A lone device has no witnesses, and the state that costs fixes is raised in a crowd. |
| One earlier day for all, with the id replaced | The log and the state name devices. An edited log is no longer one that a device wrote. |
| **Run the device's own code in an earlier world, in crowds of twelve** | Chosen. It follows every change to the device, and the device sees only its usual inputs. |

The earlier world is an ordinary scenario with another seed, but for `Owners`, which lends it the ids, keys and oscillators of today's devices. With today's
seed it would also have had today's weather and assistance errors, which a device that remembers them would gain from. The day lasts 36 s at 24 to 29 dB-Hz, since a cold
start at the daemon's defaults costs several times as much CPU. One day took about 4 s of CPU with GPS alone, for up to twelve used devices.

It matters at once. Alone at 35 dB-Hz, a new device states 10.6 km for 19 s and then 53 m. A used one still states 10.6 km at the end of the run.
The first test expected a new device's bound to be narrow from its first fix, which was a wrong guess.

The oscillator is the same on both days, to within its ramp over 36 s. That is too kind to a device that remembers its frequency, which none does yet. A `--solo` run
gets the same folders, since it is the same world without links.

## `ranging.partners`

A limit at the asking end alone would let one radio answer any number of peers, which real sessions do not. So a session takes a place at both ends. The two ends may be on
different machines, and each keeps its own table from the requests that both see. The refusal that a responder already sends when it has no budget frees the asker's place.

Evicting the oldest session for each new request was rejected on paper: a device that asks its peers in turn would never finish a set-up of 2 s, and would get no range at all.
A full radio drops the request instead, and a session lapses after 10 s. A device cannot yet close a session, and is not told the limit.

## `transfer`

The contract gives only `to`. Covering the way in `for_s` would have people walk at 90 m/s between stations, which the motion sensors would report. So the speed is held to 0.5 to 1.8 m/s, and a far venue takes
longer. A train is a venue that `carry` has moved, so the goal is where the venue has been carried to, and the walk waits until a ride that moves only one of the two has stopped.

Events used to be drawn site by site. They are now drawn in order of time over all sites, since a transfer changes who is in a venue. The lots keep their keys.

## `group`

Sharing only the lots would give two events different devices whenever someone had entered or left between them. So the earliest event draws, and the others take its devices.

## Defaults

A scenario with copies, churn, sparse ids, a blocked sky, a ride, a repeater, a reflection, a crowd and a kill gave the same truth, outputs and logs, byte for byte, before and after.
A heading counts from east inside the code, since cos 90° is not zero in floating point.

The sweep and the hunt add these keys to three scenarios in ten, from dice of their own. A hunt's climb can still differ from before after its first step, since it has one more gene to mutate.
