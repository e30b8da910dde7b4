# Trying to break a rider's day

A model that had written none of the code read the new arguments, and aimed small random scenarios at each: the held time, the proven shape, older ranges, the first fix's ride,
shedding, the new searches and the roll call. It made 652 audited runs on correlator signal in virtual time, and eight runs of real daemons. They were of several commits, from
93a9b529 to 8ea807cc. Three wrong answers came out.

## What broke

| Find | Case | At 08e03ce5 | At 048ece51 |
|---|---|---|---|
| Fixes named the wrong epoch, up to 13 in a row | The oscillator steps by 1 or 1.8 s in a tunnel, and a fault of the assistance hides it | Not with three systems: 0 of 12 seeds, against 2 | Mended, by [no longer holding the time](../signal/time-through-a-tunnel.md) |
| An error of 119 m in a bound of 101 m | Devices without a signal ride to their own mirror image while no ranges come for 3 s. Only the first fix after the gap broke its bound | Of 12 variants, four had the false claims and none a broken bound, against six and two | Mended |
| Errors of 250 m in bounds of 55 m, for up to 21 s | With `--multicast`, ten witnesses are 150 or more times slower from their start. A spoofed device hears too little of them, and rules them out | It had no `slow_cpu` | No bound breaks. At a factor of 1,000 the claim `witnesses` is still false in 10 of 14 runs: `open/neighbours_too_slow_to_beacon` |

Each lay just beyond what had been tried. Hidden steps had been tried up to 700 ms, which is too little to name another epoch. The hunt's `overload` stops at a factor of 150.
The mirror ride was aimed at the proven shape, and hit an older hole in the ride's reach instead.

Three smaller things are not mended:

- `no_coasting` fails when a liar's signal of 50 dB-Hz fades exactly at a window's start. The fix is outside the envelope, and 08e03ce5 has it too, in 1 of 7 seeds. The device's window probably
  holds a sliver of that signal, but this was not traced. It has no test.
- A liar among three, whose other neighbours have been cut off or dead from the start, gives false claims `wrong_peers` and `no_repeater`. That is a [stated limit](../../docs/derivations.md#the-census), and 08e03ce5 has it too.
- With `sparse_ids`, `tools/audit_promises.py` adds a device's id to a port number. Those daemons refuse the port, and the tool reports a crash.

## What was tried

| Aim | Runs | Failed |
|---|---|---|
| Steps of time or frequency, and silent gaps, in a tunnel | 77 | 5 |
| The same after the fix, with one to three systems, also in a pause or a restart | 81 | 0 |
| Rides to a mirror image | 44 | 2 |
| After the fix, rides that turn or mirror the whole layout | 18 | 0 |
| Slow witnesses beside a liar or a repeater | 36 | 12 |
| Two to eight ranging partners, under rides of 0.2 to 5 m/s | 39 | 0 |
| Abrupt rides as fades end, while newcomers come | 37 | 0 |
| A small group's sound bound after a lie has ended | 43 | 1, by `no_coasting` |
| A spoofer that starts in a tunnel, a pause or a restart | 80 | 1, by slow witnesses |
| Cold starts and returns, with strong satellites, reflections and rides | 56 | 0 |
| The roll call: witnesses that vanish, on thin, late or lossy links | 42 | 0 |
| The roll call: the budget under arriving crowds, healed cuts and restarts | 50 | 0 |
| The roll call: witnesses that stay for 4 to 7 s | 14 | 3, by the stated limit |
| Wide repeaters with a gain of -3 to 0 dB, 30 to 150 m off | 35 | 0 |

`canopy hunt` ran only 17 scenarios and `tools/edge_scenarios.py` 19, on a loaded machine. None failed. In 111 of the aimed runs, each stated velocity in steady motion was also held against the truth, and none was 6 m/s off.

## Real daemons

Devices were killed, paused, cut off, carried through a tunnel and restarted. The audited runs added torn, old, empty, slow and full disks, a clock step and slow CPUs.
What clients received was held against the promises: true bounds, epochs in order and never reused, the deadline, each grid named once and synced before it was sent, less confidence when cut off, and the link's budget.

| Run | Commit | Daemons | Fixes | Worst error over bound | Link, kbit/s | Result |
|---|---|---|---|---|---|---|
| `field_bench` | 93a9b529 | 15 | 938 | 0.24 | 57 | Held |
| `field_bench` | The roll call, before it landed | 15 | 963 | 0.15 | 66 | Held |
| `field_bench` | 048ece51 | 15 | 939 | 0.15 | 59 | Held |
| `field_bench` | 8ea807cc | 15 | 947 | 0.13 | 59 | Held |
| `audit_promises.py` | 93a9b529 | 14 | 891 | 0.18 | 61 | Held. It had too few devices to try `canopy watch` |
| `audit_promises.py` | 048ece51 | 22 | 1,298 | 0.16 | 88 | All 51 checks held, with 17,938 claims |
| `audit_promises.py` | 8ea807cc | 22 | 1,325 | 0.24 | 86 | All 51 checks held, with 18,563 claims |
| `audit_promises.py`, a crowd that arrives at 60 kbit/s, with no tunnel and none of those added faults | 6decbaf1 | 24 | 1,007 | 0.13 | 53 | Two daemons never started, by the tool's port, so `no_crash` and `recovers` failed, and `canopy watch` and NMEA went untried. The rest held |

A ninth run gave that last scenario to `field_bench`, and went over the budget. It shows nothing: the bench does not tell its daemons a scenario's `link.kbit_s`, and does not refuse it.

The bounds held, but were mostly wide. With a fault every few seconds, the last `field_bench` run had an any-age rate of 27% and a sound rate of 77%. In virtual time, one neighbour's replacement
by a newcomer gave all 14 devices bounds of over 250 m for 9 s, as it did at 08e03ce5.

## Not tried

Crowds of over 80 under the roll call, guests, forged beacons, `--nmea-bound sound`, and the cancelling of cross-correlation on samples. Of `position` lines, only three bad limits were tried to any purpose, and each got a clear error.
