# Seven testers, a hunt and the fixes between 35b4f9cc and e4ac5491

Every tester is a model that wrote none of the code. Each find repeated on the real programs, beside a control. `journal/bugs/` has them under the tester's name.
An earlier tester was also called `warden`.

| Tester | Part | Commit | Finds | Caused by these fixes | What became of them |
|---|---|---|---|---|---|
| `usher` | The core, and its promises | 35b4f9cc | 2 | | The broken bound is mended. The false confidence remains among faint peers |
| `pilot` | Clients, connectors and sensors | 35b4f9cc | 7 | | Mended. Parts of 02, 03 and 05 remain |
| `warden` | The operator's tools | 35b4f9cc | 7 | | Mended |
| `sentry` | The daemon's and link's fixes | d4d3db7e | 5 | 2 | Both of those and one more are mended. 05 and half of 02 are open |
| `clerk` | Keys, heights, `pool` and `plan` | d4d3db7e | 5 | 3 | 03 is open, and a part of 01 |
| `doubter` | Fusion and integrity | d4d3db7e and later | 3 | 2 | Both of those are mended. 03 is open |
| `latecomer` | The fixes of those finds | 66dc2c5d and later | 4 | 2 | 01 is mended. 02, 03 and 04 are open |

Nine of the seventeen finds in fixed code came from the fixes. None of the nine broke a bound.

## The core's promises at 35b4f9cc

`usher` ran 512 hand-started daemons in 40 runs, with kills, four kinds of disk, pauses, suspends, cuts, lost samples, spoofers and transfers. It checked their records with its own code.

| Promise | Result |
|---|---|
| Both bounds | Held in 35,306 fixes, of which 594 were spoofed. **Broken** in 9 and 45 of 16,154 fixes that were aimed at [offset timestamps in two rooms](../bugs/usher-02-stamps-a-sample-off-in-two-rooms.md) |
| `confidence` | **Broken** [after a restart under a spoofer](../bugs/usher-01-spoofed-in-a-restart-is-sure.md). Otherwise it said 98.6% and met 99.7% |
| Deadlines and order | Held in 38,151 lines |
| Synced before sent | Held for 370,850 grids |
| The link's budget | Held in 39,340 spans of 5 s, down to 40 kbit/s |
| The duty cycle | Held in 3,652 short windows |
| Replay | Held 240 times |
| Keys, NMEA, the equipment and the file tools | Not checked by this tester |

Four cores served 38 hand-started daemons, and 64 under `canopy run`.

## A hunt at 35b4f9cc

`canopy hunt --first-seed 9310001 --steps 6` ran 100 seeds: 450 scenarios, of which 264 had a daemon's inputs. Their 874,960 covered fixes had no violation and no false claim, and the worst error was 0.92 of its bound.
Seed 9310084 broke "never worse than alone", with 10 km against 700 m. That is the known abrupt start of a ride: a device with GPS alone leaves at 96 m/s, loses its signal, and can no longer exclude a jump. Fixes that stated a `confidence` of over 0.9 were within 15 m in 83% of the cases, and in storms hardly ever.
