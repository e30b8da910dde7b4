# A second checker

## The problem

`canopy check` reads records that the runner makes through the client library. It cannot see what a daemon says on the
wire, its faults come only from the scenario, and it was written beside the devices.

## The choice

A Python tool with its own parsers, its own socket on every daemon, and signals sent from outside. It judges each case
and not a mean, and holds the names of epochs against the true clock. Python was enough: each run of 125 s had about
400,000 named grids.

## What it found

| Found | How | Why the first checker had not |
|---|---|---|
| A second halving of the grids within 5 s did not lower confidence: 24 grids at 0.980, then 8 at 0.998 | 3 of 2,524 cases in the first three runs; 39 of 242 with two nested partitions | It compares means, over losses of all peers |
| A fix that a client had could not be replayed, since SIGKILL came before its alignment was written | 1 of 600 replays, by sampling fixes that come just before a `missed` | A random sample almost never holds one |
| An epoch was logged and sent twice, with two contents | The oscillator jumps 2 s ahead, and the device is killed and erased before its next assistance | It does catch this, but the sweep drew no jump over 30 ms |
| After a jump back, the deadline on the wire was late by the jump: 19 ms to 2 s | Reading `due_monotonic_ns` against the true clock | No line happened to arrive late |

The first fix for the last waited for the next assistance. That left jumps smaller than the assistance's own limit:
12 of 2,819 lines were still up to 19 ms late.

The expected failures did not come. Storms of SIGSTOP, 140 devices on one core, a frozen runner and restarts within
20 ms on an erased disk cost fixes, and broke nothing. Reading the timetable for its assumptions, and then aiming a
scenario at each, found more than load did.

## Its own mistakes

- It asked for the sync of a grid that a daemon made after its device had left. A starved runner ends daemons late,
  and stops recording on time.
- It took a restart of 0.3 s for a loss of peers, because no `missed` line lay between the two processes' fixes.
- It called a fix 0.4 s stale when it had itself read nothing for 0.53 s. The recorder had that fix at 147 ms. The kernel
  now stamps each line of `canopy watch`, and the allowance is the same.
