# Breaking the pool's confirmation, the guarded call and the vouched ride

The tester is a model that wrote none of the device's code.

## Two wrong answers

By beacons, a receiver takes a pool's word once its own samples have confirmed it. The tests had liars who lie from the start, or who begin with a step. These two cases begin honestly and show no step.
In both, a device hears eleven of its 55 neighbours, so its fixes are covered. They ran in virtual time on seed 1, at dfc9fe53.

- **A tunnel.** All ride 200 or 500 m without a signal, and the eleven come out under a liar that shows the old place. The confirmation outlasted a gap of up to 10 s.
- **A slow ride.** The eleven come under a repeater whose antenna is where they stand, and then all ride away. Nothing aged the confirmation, and it came back after each contradiction.

| Case | Own signal, dB-Hz | Fixes out of bounds | Worst error over its bound | Out of bounds at 182d96dd |
|---|---|---|---|---|
| Tunnel, 500 m | 11 | 13 | 7.6 | 16 |
| Tunnel, 500 m | 16; 30 | 1; 0 | | |
| Tunnel, 200 m | None afterwards; 9 | 20; 0 | | |
| Ride, 6 m/s | None afterwards; 9; 11 | 34; 35; 34 | 3.4 | |
| Ride, 6 m/s | 14 | 25 | 3.3 | 33 |
| Ride, 6 m/s | 18 | 13 | 3.4 | 0 |
| Ride, 6 m/s | 24 | 5 | 4.6 | 0 |
| Ride, 12 m/s | 11 | 42 | 7.1 | 42 |

The faint cases were wrong before the redesign too. Those at 18 and 24 dB-Hz came with it.

[The fix](../bugs/a-confirmation-outlived-its-evidence.md) keeps the tunnel's bounds, and leaves two wrong fixes of the rides on seed 1, which guided it. **On seeds 2 to 5, 11 of 28 rides of 70 s still break a bound** at 1c8733aa.

| Own signal, dB-Hz | Speed, m/s | Fixes out of bounds, by seed | Worst error over its bound |
|---|---|---|---|
| 9 | 6 | 37, 35, 0, 0 | 3.9 |
| 11 | 6 | 13, 14, 0, 0 | 2.5 |
| 11 | 12 | 3, 4, 1, 7 | 2.0 |
| 14 | 6 | 23, 0, 0, 3 | 2.3 |
| 18 | 6 | 0, 0, 0, 7 | 1.5 |
| 24, or none afterwards | 6 | None | 0.8 |

`open/faint_device_rides_with_a_repeaters_crowd` is the case at 14 dB-Hz, and takes `--seed`.

After a second fix, cc4cdca1, the same rides ran on seeds 61 to 64. Six of the 28 break a bound, at 9 to 18 dB-Hz, in one to six fixes each and by up to 2.0 times.

## What held

These ran in real time at dafad1e1, on five cores of a machine whose load was three times its cores.

Six daemons played recordings in their own network namespaces, with `--multicast` on one bridge.

| What was done | What happened |
|---|---|
| The main thread alone was stopped, as by a debugger | The daemon's 120 groups fell to 6 within 0.8 s. Under SIGSTOP they stayed, as the known issues say |
| An interface was taken down, or deleted and made anew with another address, also while the main thread stood | Five peers again within 4 s |
| An interface was deleted and made anew every 1.3 s for 12 s | Pooling went on. The daemon had as many descriptors and threads as the others |
| SIGTERM and SIGINT, also to a daemon that was stalled or had no interface | Exit code 0 within 0.25 s, and no group left |

Reading the code showed that both threads wrote `MulticastSocket::has_failed_`, one without the lock, and that beacons which the second thread read did not count against silence. Both [are mended](../bugs/two-threads-wrote-one-flag.md).

On `canopy run` with seed 91002, the status said `pool_unchecked` while a bound waited for the own signal. Four devices at 7 to 9 dB-Hz waited 7 to 15 s after their first fix, and 3 to 5 s after a restart.
Before the fix, a device whose signal had gone kept its confirmation through a pause of 3 s, and lost it in a restart. No promise broke.

Two scenarios ran on the field bench under the audit, with seed 91001. Each failed one check.

| Scenario | Fixes | Worst error over its bound | Broken |
|---|---|---|---|
| Eight guests among twenty receivers, under rides of 90 to 100 m/s, liars, forgers, kills and pauses | 3,095 | 0.55 | `crowd_finds_itself`: guests pooled in 86% of the last seconds, against 90%. The rest missed their deadlines |
| Five receivers at 9 to 10 dB-Hz, and three whose signal goes, among eighteen | 2,293 | 0.21 | `recovers`: the five had no fix in either of two lives of a minute |

That bench's radios give only distances. The five are a known slow start, and it is the same in virtual time. The three lost the time, and so their fixes, within 4 s of losing their signal, though with timestamps they keep them. The known issues now say so.
