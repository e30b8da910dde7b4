# The last check of every promise, at a11310f4

The tester `proctor`, a model that wrote none of the code, kept this record. It had twelve cores of a shared machine for twenty minutes. The ids are those of the lists of promises for ef1c6463.

No covered fix was outside its bounds. No epoch or grid was used twice, no grid left before it was durable, and no client got a late fix outside the known issues.
One audit of five failed one check, and three of seven virtual scenarios had wider bounds than alone. There is one new find, a bound of 10 km in a tall tower. 135 of the 317 promises were not checked, and many others only in part.

## Method

All signal is simulated. The rigs and their checkers are those of earlier testers, on new seeds, and share no code with the product. A preloaded library emulates syncs, suspends and wall clocks.

| Name | What ran | Faults | Fixes |
|---|---|---|---|
| Hand | 19 runs of hand-started daemons on live samples: 257 daemons, 4 to 22 devices a run. One run repeats another's seed | 125 events: kills (of 84 processes), pauses, suspends, cuts, bad disks, lost and late samples, wrong clocks, dead sensors, tunnels, lifts, rides, liars and repeaters | 19,167 |
| Audit | `tools/audit_promises.py --seed 91102` on `field-lies`, `field-crashes`, `field-equipment`, `field-anchors` and `instants`: 224 devices | Those of the scenarios | 20,505 |
| Keys | 2 runs of 16 daemons with a roof, anchors, bulletins, guests, a revocation and a roll. In one, half started on ef1c6463 and were upgraded when killed | 69 kills, pauses, cuts, and full, restored or erased disks | 3,512 |
| Net | 2 runs of 12 daemons by multicast, over IPv4 and IPv6 | 21 faults of the link, the interface and the process | 1,940 |
| Lone | 4 runs of one daemon, read by its port, `canopy watch`, NMEA and the status | 124 events: kills, pauses, stalls, backlogs and clock steps | 357 |
| Run | 4 audited runs of `canopy run` in real time, one of them as two machines on loopback | 9 events | 2,328 |
| Commands | 68 checks of the command line | Bad input, and altered records | |
| Scripts | The scripts of 20 recent finds, unchanged but for their folders | Each one's trigger | |
| Sweep | 7 virtual scenarios on correlator signal. These give only leads | Random | |

The tester overloaded its cores in one Hand run, which had 22 devices, and probably in the one before. Both count for wrong answers, and the tables name what they missed.

## Broken

| Promise | What was seen | Where it is listed |
|---|---|---|
| B1 | Six devices at 29 to 34 dB-Hz in a tower of 58 floors, with no fault, stated 10 km in 67 and 72 of 120 fixes. None did with `--solo`, with 10 floors, or on ef1c6463. C27 allows it. The cause is not traced | **New: proctor-01** |
| B1 | Only 35% of Hand's unspoofed fixes were good, though 99.1% were within 15 m. Both Net runs, with GPS alone, ended at 10 km | [Known](../../docs/known-issues.md): "Most bounds over 75 m…", and "10 km, for good or in many seconds" |
| B1, D12 | Of five devices at 10 to 15 dB-Hz with distances alone, three had their first fix after about a minute, and two had none in 80 s. One at 20 dB-Hz had none for 33 s after a restart on a clock 5 s off | Known, under Slow starts |
| C27, R13 | Three of Sweep's seven scenarios stated 10 km or more with under three witnesses: seeds 91103 (`--size 600`), 911022 and 911023 (`--size 1500`). The first two cut a listed group apart, and the third uses `--multicast` | Under the first one's cut, ef1c6463 states 10 km too. They resemble "Listed neighbours are silent" and the rows on `--multicast`, but were not traced |
| D31, D105 | `field-equipment` failed `crowd_finds_itself`: its guests pooled in 89% of the last seconds. They had five `missed` lines there, and answered only about 30 ms before their deadlines, on a busy machine. It was not run again | Not listed, and not traced |
| C16, U5 (Doppler) | 5 of 17,730 fixes had Doppler shifts 25 to 51 Hz off. Four were a faint rider's whose ranging had stopped, and one was in the overloaded run. Those looked at stated no velocity | Nearest is the [README's](../../README.md#known-issues) "pools with a leaving train" |
| C17, U3 (`confidence`) | 3 of 18,708 fixes erred by 39 to 79 m at a `confidence` over 0.96, inside their bounds. Each was at an abrupt ride of a device without signal | Nearest is the README's "`confidence` and `radius95_m` miss a fault" |
| B11, U9 (a remote reader) | A stalled reader in another network namespace got 18 old fixes through gpsd | README: "A reader on another machine…" |
| U1, U13 | A sample delay that rises and drains within its limit ended all lines | Known: "No line at all, and `samples_late`" |
| U8, U16 | One of Lone's deadlines was 1 ms late, while the samples were later than stated | The manual allows 20 ms there |
| D104 | With four roofs, 14 of 420 looks had an all-clear in use before a warning first arrived. The tester had put those 18 daemons on one core, and the roof began to warn late. On five cores none of 420 did | Not listed. Probably the overload |

Of the 20 scripts, 17 passed. The other three are the remote reader, the draining delay and the four roofs.

## Held

These verdicts leave out the cases named under Broken.

| Promise | Counts |
|---|---|
| B13, C19, U2 | Hand: 19,139 covered fixes, 218 of them spoofed, and the worst at 0.89 of its bound. Audit: worst 0.85. Keys, Net, Lone and Run: none outside |
| C32, D4 | Hand: 18,708 inside the sound bounds, and none wider than the strict ones. Keys: 3,512 |
| C24, D121 | Audit: 262,515 claims, none false |
| B7, B8, C15, U4 | Hand: 214,427 named grids were in logs, and 157,869 peers' sums had been delivered. Audit: 505,182. None twice, old or overlapping |
| B9, D21, D23 | Hand: 103,513 sent grids and 16,417 own sums were synced first. Audit: 21,100 |
| B10, C11, D22, U11 | Hand: 20,784 lines and 37,703 grids, none repeated. Audit: 222 restarts. A recording played again was refused |
| B11, C10, C13, D20, U8 | Hand: no late fix in 19,167, and no late deadline in 19,777. Audit: 25,434 lines and 21,193 deadlines |
| C12, U25, U26, U27 | Hand: 21,973 client lines in order with no gap. Six timely fixes became `missed` in the two overloaded runs. Audit: 24,094 |
| B12, D5, D17 | Confidence fell in 1,882 of Hand's pairs and 390 of Audit's. No grid crossed a cut in 1,310 cases |
| D3, and C17 in the mean | Hand: 99.6% within `radius95_m`, and 99.98% within `height95_m`. `confidence` said 96.7%, and met 99.1% |
| C14, U6, D2 | Hand: 1,617 lines without a fix, and every fix's hypotheses. Audit: 6,977, and every `utc` |
| D88, and C16's code phase | Hand: 17,332 velocities and 17,730 code phases |
| B2, C18, D29 | Hand: 21,249 spans of 5 s, at most 84% of the budget. Audit: 25,438, at most 266 kbit/s |
| B3, B5, D18 | Audit: 12 of 12 venues recovered. Hand: 192 of 213 devices did. Of the rest, 18 were in the overloaded run, two were the slow starts, and one is the first lead |
| C26, D8 | 18 `--solo` twins: 1,407 of 1,417 solo fixes kept, with errors and sound bounds not clearly larger |
| C4, C5, D46, U20, R16 | 262 logs printed their intact grids. Replays: 320 in Hand, 2,387 in Audit and 180 in Keys |
| D6, D19, U10 | Audit: no fix without signal, and seven checks of bad disks and stalled readers. Hand: 18 dark epochs |
| U9, U29, U30, U31, U32, U48, D66 | Audit: 15,914 NMEA fixes, 15,533 of gpsd, and 110 stalled readers. Lone: no late or held fix. Four of its fixes were absent from NMEA, three of them when `canopy-nmea` was killed |
| O12, O13, O33 | Audit: 7,818 exit codes, 7,033 reasons, and no position |
| C33, D96 | Hand: 2,988 floors, none a whole storey off |
| C37, C39, C41, D91, D93, D97, D103, U43 | Audit: 4,496 bulletins never forged or older, 16,476 fixes on no guest, and 558 ends of an all-clear. Small groups with anchors had a median of 68 m. Keys: no older bulletin |
| O5, O6 | Audit: 926 cases. Keys: no revoked device's grid from 10 s on |

## Held in part

Only what the second column names was checked.

| Promise | What was checked |
|---|---|
| B4, C20, C21, C23, C36, D7, D9, D10, D68, D65, D98, D111, U35 | Bounds held under such events, and in 2,000 short windows. No limit of the envelope was sought |
| D79, D90, D94, D100, D102, D113, D120, U14, U15, U19, U33, U34, U38, U40, U42 | The feature was in use, fixes and pooling came back, and no daemon ended by itself. No stated time was judged |
| D35, D116 | 150,783 datagrams of at most 1,200 bytes, and no nonce twice |
| B6, C2, C8, D45, D54, D60, R1, R7, R9 | 24 devices as two machines. Summaries gave the folders' figures, and a missing one exit code 1. SIGTERM gave 130, and SIGKILL left no daemon |
| C3, C6, C9, D37, D38, D39, D40, D41, D43, D44, D52, D53, D55, D57, D58, D59, R2, R3, R5, R6, R10, O37 | One to three cases each. The checker caught seven of seven altered records |
| D47, D48, D49, R12, R15 | Exit codes, a printed repeat, and a refused double merge |
| D24, D119, U12, U21, U22, U23, U24, U37, O17, O24 | One or two cases each |
| O1, O2, O7, O9, O28, O30, O32, O35 | `certify`, `revoke`, `roll`, `reconcile` and `migrate` once each. Keys pooled across a roll of each kind |
| O26, D115 | A folder and keys of ef1c6463 opened. Both releases pooled until a revocation, after which old daemons pooled only with each other. The changelog says to upgrade first. b367a66 was not tried |
| F7, F12, F14, F15, F25, F26, F30, F35, F36 | One case each, on a strong signal. Four snapshots were inside their bounds. The report and the RINEX were only written |

## Not checked

Of the 317 promises, these 135 were not checked: C1, C7, C22, C25, C28 to C31, C34, C35, C38, C40, C42, C43, D1, D11, D13 to D16, D25 to D28, D30, D32 to D34, D36, D42, D50, D51, D56, D61 to D64, D67, D69 to D78, D80 to D87, D89, D92, D95, D99, D101, D106 to D110, D112, D114, D117, D118, U7, U17, U18, U28, U36, U39, U41, U44 to U47, U49, O3, O4, O8, O10, O11, O14 to O16, O18 to O23, O25, O27, O29, O31, O34, O36, F1 to F6, F8 to F11, F13, F16 to F24, F27 to F29, F31 to F34, F37, R4, R8, R11, R14, R17.

These include installing, packages and the service, the README's figures, more than two machines, failures of a machine, wide repeaters, storms, accelerometers and damaged logs.
They also include attacks on the link, the shared-memory driver, most problems of the status, `canopy pool`, `canopy hunt` and file formats. `./run` and `./test` were not run. No run lasted over 190 s or had over 64 devices.

## Leads

- A device under a repeater lost 100 ms of samples, and never used its own grid again. Its stated deadline then went back and forth between 127 and 207 ms, and it said `late` where its neighbours did not. That cost six fixes in one run, and one in a repeat.
- In that repeat, a device under a liar lost samples too, and gave no line for 23 s.
- A revoked device drops its bulletin, and so has no ephemerides. After a restart it says that the member list lacks the signer, though the list has it.
