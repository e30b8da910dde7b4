# From 10 machines to 1,000

All in real time on samples, on virtual AMD EPYC machines. The current figures are in `docs/figures.md`; this is what each step showed.

## 10 machines, with faults: failed

406 devices, seed 101, commit 29a7777. Two power cuts that dropped unsynced writes, a partition, a frozen machine and two
slow disks. The machinery worked at the first try, and the devices broke two promises that `station.toml` and
`bad-day.toml` had not shown:

- **2 violations in 58,369 fixes.** One was the first epoch after the partition healed: a device on the small side went from 12 peers
  to 36, left out its own grid, and was 84 m off with a bound of 59 m. Repeated partitions of ten venues in `--virtual` gave
  the same, up to 160 m against 50 m, in a 10 s command. It was fixed in the device and the geometry with that reproducer, which also
  turned up negative confidences.
- The other was a newcomer's first fix, 61 m against 57 m, among dying neighbours. Twice the district at efd995e had one more like it, 321 m
  against 174 m. **Their cause was never isolated.** They did not come back after the other fixes: not in 30 overloaded cold starts,
  in 1.13 million simulated fixes with 100% churn a minute under loss, gaps and pauses, or in any run below.
- **55 `no_fix` lines past the deadline,** all in the overloaded cold start (see `runner-real-time.md`).

The same seed and faults at cf6bf22: 0 violations in 58,620, no broken promise, worst error 0.41 of its bound. A harsher
run (seed 102: a one-way partition, a 12 s freeze, three cuts of one machine, all ten losing power at once, one coming back only
after the end) had 0 in 57,760 and no broken promise. Devices of a machine that came back onto a disk capped at 100 operations a second
took 7 s to fix, against 2 or 3 s otherwise.

## Random scenarios in real time

95 of the sweep's scenarios (`--size 2000`, audited, commit 8a6be68) as real processes: no broken promise. The four with more than 1% `missed` all had
assistance times in doubt by 185 ms or more, and missed in `--virtual` too. The client's reason had blamed a pause or overload; it now names the time as well.

## 100 machines: nothing new

The rehearsal passed as it was: 0 violations in 584,844. CPU and bytes for each device were close to those of 10 machines.

## 1,000 machines: what the rehearsal did not show

The product behaved as at 100. The faults did not. At 100 machines a partition took 0.6 s to set; at 1,000 it took 39 s to set and 24 s to
lift, so the 15 s cut became a smear over seconds 85 to 148 of a 150 s run. That run (seed 501) kept every promise, but could show no recovery.

So the scenario ran again on the same machines (seed 502), and each machine timed the cut itself, with routing rules that dropped the run's packets to and from a tenth
of the machines. It began within 0.07 s of second 90 on all 1,000 and ended within 0.05 s of second 105. It is the harsher cut, since those machines
could not reach each other either. Recovery took 1 s.

What kept the scale flat: a machine builds the roster and its own placement for the whole metro in 12 ms, has at most 31 partners, and greets them for
up to a minute before the start, so that no route is cold. Of 248 million datagrams that crossed machines, 28,176 took longer than the delay that the world had drawn.

About 0.03% of eligible seconds have no line at all. A device that leaves between the end of a window and its output has a truth line and no answer; these count against the rate.

## The district, on four machines and on one

On 4 machines of 8 cores at 8a6be68, the district with a fifth restarted gave 99.24% good fixes, 0.00% `missed` and a p99 of 216 ms, and twice the district 99.88%, 0.01% and
232 ms. On one shared machine of 32 at 7d43ac0 they gave 98.88% with 0.31% `missed`, and 99.62% with 0.28%. The 0.31% is no overload: by then a device reported the
epoch in which it starts as `missed`, where it had said `no_fix`. The doubled district there gave 99.16% and 0.60% while other work held half of the cores.

## The metro again, with every claim checked

The rehearsal on 100 machines found two faults, both in the checking and neither in the device.

| Seen | Cause | Mend |
|---|---|---|
| 2,885 false claims of `witnesses`, all on the ten machines that were cut off | The world did not know of a cut in the real network, and counted neighbours that could not be heard | Each machine records the spans in which a partner was silent, and the check counts no witness there |
| One machine gave no summary | A device left, by SIGKILL, part way through a write of 6 KB to its claims | A torn last line is ignored, and cut off before the next |

I could have passed the fault's times to `canopy check`. But each machine judges its claims before the merge, and a cut takes half a minute to reach 1,000 machines,
so only the machine itself knows when it was cut off. The audit then met the same blindness on one machine, by freezing the runner, so its own stalls are silences too.

The run on 1,000 machines kept every promise in 5.2 million fixes, but its interchanges were 30% good, against 96% in the rehearsal. Venues were dealt to teams in the
order of the file, so all ten fell to the last two teams. The rehearsal had one interchange, and could not show that. The rate follows the load:

| Interchanges' share of a team's devices | Their seconds with a fix |
|---|---|
| 16%, on 100 machines | 88 to 95% |
| About a third, on 100 machines | 79 to 88% |
| All, on 1,000 machines | None for the whole run |

The order of the venues is now spread by the golden ratio. I expected that to give the 96% back. On 100 machines with four interchanges it gave 83%, with 4.8% of all lines
`missed`, and the stations that shared those machines lost 3 points. So the order was the lesser cause, and the greater is that a device among 200 costs too much for 20 to a core.
The order stays, since no team then fails whole. That the last team never started also shows that an overload does not clear by itself: devices without the signal keep searching,
which is their dearest state. I read that from the load and the reasons, and did not trace it in a device.

## The mixed metro on 10, 100 and 1,000 machines

On samples, with three systems, device keys and `--audit`, for 150 s, on virtual machines of 2 cores (AMD EPYC, AVX-512) joined by tunnels with an MTU of 1500.
Their speeds differ by up to a factor of 2. The 1,000 ran `harborline-mixed.toml` whole, with about 38,000 devices at a time. The others ran it cut down in
proportion, but the 100 kept four of its ten interchanges. The two larger runs have the same device code.

```sh
canopy run scenarios/harborline-mixed.toml --seed 2403 --audit --out DIR --hosts ... --host-index I --start-at T
canopy check summaries/* --fault 56:7 --fault 63:32 --fault 70:40
```

In the runs with faults, 2% of the machines lost power for 5 s, 2% had slow disks for 25 to 30 s, and 10% were cut off. The cut lasted 15 s on 100 machines.
On 1,000 it took 24 s to set and 13 s to lift.

| Machines | 10 | 100 | 1,000 |
|---|---|---|---|
| Seed, commit | 2401, b9f63b7 | 2404, de5fcdd | 2403, 6f9f5d8 |
| Faults | No | Yes | Yes |
| Violations, in fixes | 0 in 60,697 | 0 in 521,617 | 0 in 5,248,559 |
| False claims, broken promises | 0 | 0 | 0 |
| Good fixes: all, and outside the faults | 81.0% | 90.0%, 91.5% | 90.5%, 92.0% |
| Good fixes of ordinary stations, outside the faults | 99.6% | 96.0% | 99.0% |
| Good fixes of the interchanges | | 83.2% | 30.2% |
| `missed`, on machines that did not fail | 0.03% | 4.8% | 3.1% |
| Latency p99, p99.9, most (ms) | 220, 235, 247 | 242, 249, 249 | 234, 247, 249 |
| Link load, of 300 kbit/s | 252 | 286 | 283 |
| CPU for each device-second: `canopyd`, world (ms) | 16.3, 5.8 | 20.1, 7.3 | 19.9, 7.3 |
| Bytes between machines, for each device-second | | 10,100 | 9,200 |

Rates leave out a machine's own downtime. A machine that came back had 98% good fixes 5 s after its devices restarted. Venues under half a sky give almost no good fix.
They hold 2.6% of the metro's devices, and 14% in the run on 10 machines.

Two cores carry about 40 devices of ordinary stations, with little to spare. An interchange's devices have 200 neighbours and cost more, so give its team more cores.
A team that is short of CPU misses deadlines, and one that is far short never finds the signal. The 1,000 had all ten interchanges on 63 machines. The other machines had 95.4% good
fixes outside the faults, and those that did not fail had 0.5% `missed` and a p99 of 229 ms. The runner spreads a venue's copies over the teams, but that has been run on 100 machines only.
