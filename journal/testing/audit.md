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

## Three systems, and time from the signal

The device no longer takes its epoch from the assistance, so the old scenarios were run again and two were added: `radios` and
`wrong-time`. The runner gives no daemon an NMEA port. We could have added an option to it, or started daemons by hand on
recordings, which have no peers' faults. The audit instead runs a copy of the runner beside a four-line `canopyd` that adds the
port, so NMEA is read under every fault and the runner stays ignorant of it.

| Found | How | Cause |
|---|---|---|
| A deadline on the wire was 1.96 s late, twice in 2,245 lines | `instants`, in real time | A step back was dated by the stepped oscillator, so pilots from before it confirmed the old time |
| Grids were logged and sent for epochs that were 1 or 2 s away | `instants` with GPS alone, on one seed of two | The step moved most satellites out of their slices, the rest fitted a time near zero, and the step was blamed on the assistance. A peer then took that device's word |
| The same, at exactly 4.295 s | `instants` with three systems, on two seeds of four | Reports carry clock offsets modulo 2^32 ns |
| Deadlines were 0.1 to 0.8 ms late, in 79 of 6,824 lines | `radios` | With distances alone, peers' pilots vouched for a clock that they could not see |
| A fix was 187 m off with a bound of 171 m | `radios`, seed 3 | It was the first fix of a restarted device as two partitions healed, among forgers |

`canopy check` passed the first four, since the client library hides an early or repeated line and no kill happened to follow
the early grid. The new check that found two of them is the simplest: no grid may be synced before its window has begun.
Kills, torn disks, frozen runners and stalled readers again broke nothing, and no valid NMEA sentence was late.

### Provisional grids

A device that could not name its epoch sent its slices without logging them. They were argued to be votes and not grids, since
they have no id and enter no fix. But they have a grid's bytes, peers sum them, and the census counts their senders as witnesses,
which can change a bound. That broke the second promise as it is worded.

We could have reworded the promise, or stopped sending them. The first gives up a promise for a convenience, and with the
second a weak cluster cannot find the time. They now wait for the log like any grid, under a part that has no id. This costs one
sync a second while the time is unknown, and a device with a full disk no longer helps its cluster to start.

### A sync that seemed late

One run of `canopy check` reported two grids sent before their syncs, at one instant, and its records were not kept. It did not
recur in the audit's runs. The kernel stamps datagrams on the wall clock, and the relay converted them by that clock's offset
at the time of reading, so a step forward in between would do exactly this. That is a likely cause and not a proven one. The
relay now takes the later of the times that the old and the new offset give.

That host's wall clock was later seen to jump by 12 s, and then to step by 0.5 ms ten times a second. This fooled the audit too,
which placed the run's start by the wall clock and found most deadlines 0.3 ms late. It now reads the runner's monotonic start.

### Tests that a default made easier

When scenarios came to have three systems by default, the tests of faults and of the cold start followed without a line of them
changing. They now run both ways, and two of the twenty failed with GPS alone. In one, liars with 20 dB more power drew the
gate's first sum onto their own peaks and stayed in 6% of fixes, so the gate now starts without them. In the other, a lone device
at 45 dB-Hz had 3 bounds of 60 above 600 m, where the release had none above 220 m.

### More of its own mistakes

- It required a fix's satellites to be in the device's own sky. A joint image also holds those that only its peers can see.
- It compared devices with a full disk to every other device, while their whole venue was restarting. It now compares within the venue.

## Parts, claims and a durable monitor

An epoch in parts changed two checks. A sum travels under the id of its last part, so only that part must have been delivered, and every
part inside it must have been synced before it left. The loss of half the grids is counted in senders, because the number of a sender's parts
varies with the link.

### Claims

The audit could judge the claims itself, or ask `canopy check`. The truth files hold a device's place only at whole seconds, and do not say
where a moved signal comes from. Most claims are about the middle of the window, or rest on such a premise, so a second judge would need a second world.
The audit therefore asks `canopy check`, and itself checks what that checker takes on trust: that every fix which a client got has its claims
on record, with the right peers. It also holds the two sound bounds, which are on the output line, against the truth.

### A scenario that tested nothing

`restarts.toml` was written for two promises: the link's budget in a crash loop, and the monitor's memory of a jump across a restart. We ran it on
e6ce5a8, which keeps neither, to see that it can fail.

| Version of the scenario | On e6ce5a8 |
|---|---|
| Crash loops of 0.4, 1.3 and 3.7 s on a link of 100 kbit/s | 104 kbit/s, in 6 windows |
| A liar among deaf neighbours, restarted every 14 s | No wrong fix |
| The same with vaguer assistance, a weaker signal, a repeater, one liar in place of four, or a crowd that was always deaf | No wrong fix |
| The last restart is followed by 27 s under the liar | 22 wrong fixes |

We guessed that the assistance or the signal's strength gave the liar away. In fact a new process doubts its signal until it has found its
neighbours to be deaf, and the next restart came before that. With the state in the log there is no wrong fix. If the first restart erases the
disk, which is outside the envelope, 20 fixes are wrong, so it is the log that protects the device.

One of the variants found a false claim. When a link fell to 6 kbit/s exactly at the end of a window, that window's fix claimed fewer than ten
witnesses, and had 23.

### Another mistake of its own

The audit read the altitude of GGA as the ellipsoidal height. When NMEA began to give the height above sea level, every sentence seemed 22 m off. It now
adds the geoid's separation, and compares both heights.

### A restart that was none

The audit took the longest silence near a kill's time for the restart. On an overloaded machine, with `--seed 392105997`, a kill came over 0.1 s late, and the
silence that it found lay between parts `a` and `b` of one epoch. It reported 5 of 445 restarts as reusing an epoch. Each pair of parts stood in one segment
of the log, so one process had written both, and the next process began at least two epochs later.

A wider search for the silence would still be a guess, and could pass over a true restart between two parts. The audit now reads the segments itself,
since each start opens a new one. On the same records it finds 447 restarts, all at a new epoch.

With GPS alone and `--seed 78465812`, `latency_is_true` failed twice: the audit's own reader got lines a median of 12 and 16 ms after the
recorder, where 10 are allowed. The load average had reached 187 on 32 cores. The lag's fifth percentile was about -1 ms and its 95th was 100 ms, which is the mark
of a starved reader and not of a wrong clock. The limit stays, and the check needs a machine that has a core for the audit.
