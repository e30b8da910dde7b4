# Promises that got weaker before ef1c6463

Two models compared the manual with its earlier versions, and listed 33 weaker promises of the core (W) and 33 of the interfaces (I here).
These verdicts are by reading. "Open" means a row of the known issues, or a limit that the manual states; the old words are then still untrue.

## The core

| Rows | Subject | Verdict |
|---|---|---|
| W2 | Storms break bounds | [Mended](bugs/open-storm-without-a-roof.md), for wider bounds everywhere |
| W3, W4 | Liars and unlisted crowds by beacons | Mended, but for a large group that was spoofed in a tunnel. That is open |
| W5 | Counts with a risk of 1e-3 | [Mended](bugs/auditor-09-roll-call-undercounts.md) |
| W7 | The repeater's test | The side peaks are [mended](bugs/auditor-14-repeater-without-gps.md) from 22 dB-Hz on. One epoch in 200 is open |
| W24 | Lines before their window | The checker fails them, and their known causes are mended |
| W9 | Fewer fixes than alone | The slow device is mended. Rare skies are open |
| W1, W10 to W14 | Bounds that are wider than alone | Open. Users gained true bounds: each narrow one had a spoofed twin, but for W12, which has none |
| W15 | Confidence in concrete | Open |
| W8, W18, W22, W25, W30 | Short rides, abrupt rides, link budgets and lost samples | Open. They are faults that were newly admitted, and users gained nothing |
| W6 | The five need a witness's link | The contract always said so |
| W16 | A velocity may be absent | Users lost only velocities that were guesses. Wrong Doppler shifts after a step are open |
| W17, W20 | The duty cycle and searches in turns | Users gained CPU, most of all in tunnels, for wider bounds and up to 3 s more wait |
| W19 | The wide search needs five satellites | It came with the search of every place within the assistance's limit. Its own gain was not measured |
| W21, W31 | The cost of discovery, and bursts | Crowds of a thousand find their peers in seconds |
| W23 | When a jump is durable | The contract's own limit of 3 s is the one that the checker holds |
| W26 | A thief's revocations are final | No true revocation lapses with a key |
| W27 | The README's bad cases | Open, until its figures are measured again |
| W28, W29, W32, W33 | Forged grids in a replay, `--audit`, the log's size and latency under overload | The old words were never true. The manual states the limits |

## The interfaces

| Rows | Subject | Verdict |
|---|---|---|
| I1, I6 to I8, I33 | Drivers must state a delay, and date their lines and ranges | No old sample or range passes for fresh |
| I2, I29 | Late samples, and remote readers | Open in part: a synchronised clock now shows the first, and TCP's window the second |
| I3, I9 | `missed` may wait, and a rising delay counts as a loss | No timely fix is dropped, and no late one passes |
| I4, I18 | The daemon starts without ephemerides or a set clock | It can wait for a bulletin, and finds the time itself |
| I5, I13, I19 | As W16, W26 and W28 | |
| I10, I11 | Sentences that left the page on keys | The code still syncs a list, refuses a revoked id and a past time, reads a bad list again and names a shared key. Key files name earlier keys so that no clock orders them |
| I12, I14, I15, I32 | Terms, backups and `reconcile` | A thief cannot keep a new key out. A backup that lacks a key [works again](bugs/keys-04-two-copies-of-a-folder-make-keys.md), unless the clock has gone back too |
| I16, I17, I27, I28 | Bounds of 10 km and more, and no NMEA position then | Open. The narrower ones were false under spoofing |
| I21, I22 | Ambiguous numbers and impossible leap seconds are refused | They were misread |
| I23, I24, I26 | Shedding, teams, and the status across namespaces | Each describes something new |
| I30 | An exit behind a backlog | [Mended](bugs/ledger-06-backlog-at-a-restart-ends-the-daemon.md). The minute after a kill stays, so that no epoch is answered twice |
| I31 | Replay needs logs of 30 minutes | The old words were never true |
| I20 | `pool` searches with 3 times a daemon's work, and not 12 | The old words were never true. A usual round had 49 windows of work and has 48. A lone device's went from 73 to 120, and one after a minute without a find from 39 to 18 |
| I25 | Twelve wide bounds pass for chance | Nothing got weaker. That margin belongs to a new test, of seconds that had not been judged at all |
