# Hand-started daemons after the redesigns of drivers, time and keys

The tester is a model that wrote none of the three. It worked from the manual, on real daemons, on a machine whose load was two to four times its cores.

## The rig

Each device had a radio process that wrote generated samples to a pipe at their true times, a Python driver written from [hardware.md](../../docs/hardware.md), and a wall clock of its own through a preloaded library.
Two clients recorded it: a raw socket, and `canopy watch`. The checker shared no code with the product. As a control, an understated sample delay and a truth that was moved by 111 m both made it fail.
The rig was scratch work, and is not kept. Each find that was mended here has a test.

## What was tried

| Part | Trials | Result |
|---|---|---|
| Drivers | Tokens, `sent_ns`, and stamps that count from 1970. Results up to 30 s late, repeated, reordered, missing or undated. Drivers that stall, die or outlive their daemon. A file that is renamed, emptied, written back and deleted. Sensor files and a data folder of b367a66 | No broken bound. Undated results were dropped and named |
| Time | Stalls of 0.1 to 7 s. Losses of 1 ms to 6 s, and of 6 ms in every second with GPS alone. Wall steps from −15 s to an hour. Pauses, feigned suspends, and restarts with delays from 0.02 to 0.5 s | No late fix, late deadline, gap or broken bound |
| Keys | Sixteen stories, most from files of b367a66: upgrades with pending rolls, restores with and without `reconcile`, lost keys and lists, a thief, a shared key, damaged records, and fast clocks | No revocation was forgotten |
| NMEA | gpsd 3.22 across pauses, kills of either process, and a restart on a wrong clock | One regression |
| Files | A WAV's tuning, with `--if` and with `--invert-q` | Held |

## Finds

| Find | Control | State |
|---|---|---|
| The undated sentences drew no report from gpsd, so readers of its stream kept a dead fix | b367a66 drew one | [Mended](../bugs/cases-gpsd-time.md) |
| A device that restarted with its clock set back stayed without peers | A clock that had been right | [Mended](../bugs/a-challenge-is-erased-before-its-echo.md) |
| After `reconcile`, a device with an unmigrated key file heard no one once it restarted, and did not say why | A migrated key file | Mended |
| A second restore cost the keys in force, and a postponement named the wrong time | The first restore | [Mended](../bugs/keys-after-a-second-restore-and-a-postponement.md) |
| `keys revoke` wrote, without a word, a list that earlier daemons cannot read. The manual did not say that they cannot pool with new ones | `migrate` warned | Mended |
| The manual's driver ended at each restart of the daemon. A list of neighbours was lost to a rotation and a restart | Drivers on a plain file that was left alone, with `--peers` | The manual is mended |
| In the first seconds after a start, a line's doubt was unbounded, so `missed` came 0.86 s past the deadline after a crash | Later crashes | Mended. In the last runs no line came over 50 ms past it |
| Epochs that are lost to a wall step, a suspend or lost samples have the reason `late`, which points to the CPU | | Seen early, and not tried again |
| A lag that rises for good within the stated delay is reported as lost samples, and costs two epochs | A stall that catches up | The manual now says so |
| A WAV's `auxi` chunk is not read if it follows the samples | The same chunk before them | Left. `--if` serves |

## The promises under faults

Twelve devices at 18 to 26 dB-Hz ran for 225 s with certified keys. Every few seconds some were killed, stopped, paused, or restarted on an old disk, an empty one or a wrong clock, or lost their driver.
A relay delayed datagrams by 50 to 300 ms, lost and repeated 2%, and made five cuts, some of them one way. Runs 2 and 6 used multicast, and so had no relay and no cuts.

| Promise | Check |
|---|---|
| Outputs come in order, one for each epoch | No repeat on either client, and no gap at `canopy watch` or within a raw connection |
| Within 250 ms, or `missed` | Each fix's arrival and its stated deadline, against the true time |
| Code phase and Doppler | Every satellite of every fix has both. From the third run |
| The exact grids, once, of that epoch | No name twice or of another epoch, and as many senders as `peers`. Three fixes of each device were replayed |
| A grid is logged before it is published | Every named grid is in a log of its sender, after all kills |
| No epoch is reused | No grid's id has two contents, across all of a device's disks |
| The bounds hold | All four, against the truth |
| Fewer peers lower the confidence | Whenever four or more peers halve between two fixes. From the third run |

| Run | Faults | Lines | Fixes | Latest fix | Worst error over its bound, and its sound bound | Breaches |
|---|---|---|---|---|---|---|
| 1, earlier code | 55 | 2,622 | 2,265 | 227 ms | 0.13, 0.16 | Seven late `missed` lines |
| 2, earlier code | 60 | 2,664 | 2,300 | 188 ms | 0.15, 0.17 | Twelve late `missed` lines |
| 3, at 53694665 | 50 | 2,641 | 2,318 | 360 ms | 0.17, 0.19 | Three fixes were read 110 ms late |
| 3 again, with the kernel's stamps | 45 | 2,641 | 2,337 | 195 ms | 0.14, 0.16 | None |
| 4, likewise | 51 | 2,608 | 2,257 | 202 ms | 0.15, 0.19 | None |
| 5, at 63b808d8 | 58 | 2,653 | 2,248 | 205 ms | 0.16, 0.18 | None |
| 6, likewise | 46 | 2,642 | 2,285 | 202 ms | 0.13, 0.15 | None |

**The three late reads** were of one epoch. Six reads of four devices, on both kinds of client, all came within a millisecond of 360 ms, and the raw socket had had one of those fixes at 155 ms. That points to a stall of the recording process, which took
the time when it read. It does not prove one. The recorder was then changed to take the kernel's stamp of each write of `canopy watch`, against the same 250 ms. The faults are drawn from the devices that are free at the time, so a seed does not repeat them exactly.

Of the fixes, 8 to 20% had a bound of over 1,708 m, or 4% in the runs without cuts. That is the known cost of cuts and restarts in a crowd.

**Not checked:** a power cut, so a logged grid was not shown to be synced; the link's budget; riders, liars and repeaters; a driver on shared memory; any other release of gpsd.
