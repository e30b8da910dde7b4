# An epoch whose cost is bounded

## The problem

One venue of 200 real daemons on 8 cores gave no good fix, with a quarter to a third of the CPU idle. The guess, from reading the code, was that a late fusion forfeits the
next window, and that fewer grids then lengthen the search for rides.

## The cause

Each daemon printed the times and the CPU of its stages, and each suspect was switched off in turn. These runs were on a busy machine, on one seed.

| At 08e03ce5 | Good | Missed | CPU of an answer, ms | Of which rides |
|---|---|---|---|---|
| As it was | 0% | 78% | 11 to 16 | 5 to 9 |
| The next window is always opened | 0% | 83% | 10 to 17 | 6 to 11 |
| Rides cost nothing (a false constant) | 40% | 43% | 7 to 11 | 0 |
| Both | 49% | 41% | 7 to 13 | 0 |

**The lost window was a wrong guess.** Over half of the windows were lost, but keeping them changed nothing. Rides were half of the cause.

- All answers had to fit between 1.05 and 1.25 s. Eight cores give each of 200 devices 8 ms of that, less what the world and the correlators take.
- A settled answer takes 6 to 8 ms on this machine, and one of a cold start about 20. Every search for a narrower bound stops early only if the bound is small, so the
  poorest epochs cost most. A device that doubts its reference also fuses more than once.
- So the venue did not fall from a good state. It never left its cold start.

Four more loops kept a late device late:

- A wait of over 0.2 s for a core passed for a leap of the oscillator, so the device logged no grid. That took a fifth of the epochs at 400 devices. A hurried device now asks the host's clock.
- An earlier answer makes peers send earlier, which ends the duty cycle, so the device correlates 48 blocks in place of 28. This one remains.
- [A message that moved earlier cost a sixth of the peers](../bugs/an-earlier-message-counts-twice.md).
- Grids that were late for lack of CPU made their receivers send ever earlier, down to 0.37 s, which mends nothing. A hurried device's first part now has at least 0.52 s.

## The steps

`Steering::fuse` used to move the tracker to the peers' reference, fuse, and move it back. Now `prepare` makes both trackers, `fuse` is const and picks one, and `adopt` takes it.
The outputs of a run with liars, a repeater, a clock jump and a ride stayed the same, byte for byte. So they did with ties chosen without branches, and with one digest for all grids of the same satellites (0.2 ms).

Little else could leave the last 70 ms without changing results. Sky positions share a scale over the whole pool, and the solve needs the reports, which come with the grids.
A hurried device instead moves the whole end of its epoch earlier, takes in what has come 50 ms before that, and solves while its last part is being synced.

## What each remedy costs

In virtual time, with the remedy forced on all of 200 devices, on one seed each. Narrow is a bound of at most 75 m, among devices older than 15 s.

| Remedy | Narrow | Median bound, m |
|---|---|---|
| None | 99.8% | 49 |
| One rung of wrong peers, and 0.15 ms for each search for rides | 99.2% | 49 |
| That, and the first 0.46 s skipped | 93.0% | 59 |
| None, on another seed | 99.9% | 46 |
| One rung, 1.5 ms for rides, and an answer at 1.00 s | 99.3% | 51 |
| The same at 0.92 s, before the earlier message was mended | 92.8% | 61 |

One rung is nearly free, so it goes first. It saves only about a tenth of a settled answer's counted work. With the limit on rides, it takes that of a cold start from 11 to 7 ms.

## Designs tried in real time

Good and missed epochs on 8 cores, one run a figure. Q marks a machine that ran nothing else. Its speed differed by a fifth between trials, and at these loads that decides the result.

| Design, by its commit's subject | One venue of 200 | 400 in venues of 40 |
|---|---|---|
| 08e03ce5, Q | 0%, 82%; 0%, 79% | 17%, 76% |
| "Shed searches, fine bounds, signal and peers when short of CPU": one ladder | 97%, 0%; 94%, 0% | 54%, 1% |
| "Solve the neighbourhood while the last part is synced…", with the host's clock | 93%, 0%; 8% good beside heavy builds | 67%, 2%; 1%, 75% beside heavy builds |
| "Shed the fine bounds at once…", Q | 97.5%, 0%; **2%,** 5% | 22%, 31% |
| "Let a hurried answer begin earlier…": from 0.83 s | 89%, 0% | |
| "Give each kind of overload its own remedy…" | 97%, 1% | 39%, 52% |
| "Send a hurried device's message before it correlates on", Q | **39%,** 3% | 32%, 37% |
| The same, with the link's budget cut to as few as 16 peers, Q | 39%, 2% | **7%,** 34% |
| "Give a late answer the time that it needs…", Q | 97.2%, 0%; 98.1%, 0%; 97.9%, 0% | 42%, 0.7% |

In none of these but the one that says so were peers really cut, because the link had no such limit yet.

- **One ladder was wrong.** Less signal does not shorten an answer: its noisy sky positions lengthen it. A large venue that shed signal in its cold start never got it back. So signal goes only
  if the whole second is short, and a device that hears a sample of a crowd, of which over half may be wrong, keeps it longer.
- **A very short search for rides makes its own loop.** A reach over 98 m puts the own sky position in doubt in the next epoch, which then needs a long search. Hence 1.5 ms.
- **Peers are a poor thing to shed.** Going from 28 grids to 19 saved 0.6 ms, and took the median bound from 75 to 267 m. They go last, and no further than 32.
- Going solo was not built. Beside ten neighbours it would state 10 km.

## Against the targets

The last row is the design that stayed, but for [the limit on a search's step](../bugs/a-long-search-starves-the-beacons.md) and the link's limit on peers.

- One venue of 200 has 97 to 98%, against a target of 99%. Almost nothing is missed. The rest are bounds over 75 m, mostly of rides: peers share 0.62 s of signal in place of 0.86.
- On the quiet machine 08e03ce5 gave 95% at 200 devices in venues of 40, and 75% at 240. Two thirds more than it serves at 99% is therefore under 335. That load was not run with the last design. An earlier one gave 94% good and 3% missed at 320.
- At 400, the last design gave 42% good and 0.7% missed, and 97.9% from 5 s after 160 were killed.
- At 360 it gave 12% good and 57% missed, and 92% afterwards, in a run in which the host withheld 17 s of CPU. The two designs before it gave 64 and 76% good, 8 and 9% missed, and 99.4 and 98.7% afterwards. 08e03ce5 gave 24% and 67%.

What is left is the answer's own cost, whose profile is flat: of 72 parts, the geometry's bound takes 22, the solve 13, the fix's bound 11 and sky positions 8.

## `slow_cpu`

Measured time would make a virtual run differ from one machine to the next, so the dear routines count their work by the size of their input. The same count limits the search for rides.
It gives 4.5 ms for an answer that takes 6 to 7.5 ms among 200 daemons. Small routines and the searches' detectors are not counted by themselves.
A step cannot be interrupted, so what is left of it at a kill or a pause takes no time.

In real time, the preloaded library sleeps at each reading of a clock, in proportion to the thread's CPU time. A busy loop would slow the other daemons too.
