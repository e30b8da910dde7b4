# Slow neighbours passed for absent, or for late

**Seen.** With `--multicast` and ten neighbours under a `slow_cpu` of 10,000, a device under a liar claimed fewer than ten witnesses in 8 fixes. The envelope asks of a witness only that it runs, has signal and has a link.

I ran 70 neighbours of that case: factors of 100 to 10,000, from the start or from 9 s, by beacons or by a list, with losses of up to 60% and delays of up to 700 ms. Twenty had false claims, and four of those had a list, which the known issue had called a cure.

**Causes.** There were four.

1. One step of a slow device lasted many seconds, and the link had no turn. Only searches had a limit. The window, the answer and the reading of datagrams had none.
2. After a step of over a second the announcer put its beacon off by a random time, as it should after a pause. When every step was that long, it put it off for good.
3. A datagram carried the time at which its step had begun to read. It left up to seconds later, so the link seemed late, and a late link excludes a witness. This is what broke the runs with a list.
4. A round of unicasts did the same to its last receivers.

**Fix.** The link comes before all other work, and a stamp is true or says that it is not.

- Each step times 2 µs of known work. Over 300 times slower, the device only serves its link. No answer could be in time at that speed.
- Below that, the window's correlation stops 0.5 s into a step, when its samples have gone anyway, and the link stops reading after 0.24 s.
- The link reads the clock again before its upkeep. A datagram that is held for over 20 ms sets the existing flag `may_lag`, and one held for over 0.4 s (0.1 s behind late samples) is sent as undated. The wire format is unchanged.
- A beacon is put off only after the first of several long steps.

At the largest factor that a scenario allows, a step then takes under a second, so no twin is needed.

**Rejected.**

| Design | Why not |
|---|---|
| A thread for beacons | The core is single-threaded so that it runs on simulated time. A slow processor would slow that thread too, and the stamps would still be wrong. |
| Let the load shedder decide | It learns from an epoch that has ended. At a factor of 10,000 the first answer takes 20 s. |
| Judge the speed by how late a step begins | A busy machine and a pause look the same. The probe takes the least of three tries. |
| Let the listener wait longer | No wait covers a sender that never sends, and each second of it costs every lone device a wide bound. |

**On the way.** With the probe and the stamps alone, 1 of the 70 runs still had a false claim, at a factor of 290 and a loss of 60%. A trace showed beacons 3.6 s apart: one call correlated the whole window.

**Tests.** `regressions/link/neighbours_too_slow_to_beacon`, `NeighboursTooSlowForAFix`, `SlowSender`, `SlowAnnouncer` and `SlowCpu.ACrowdThatCouldOnly…`.
