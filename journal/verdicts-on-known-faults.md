# Verdicts on the known faults

A model listed 61 faults that the known issues of ef1c6463 lacked or understated. Another model judged each by the journal, the tests and the code. It ran nothing, so every figure is its author's.
A fault is **open** if any part of it is left. "Not tried" means that no attempt has been recorded since the list was made.

## Wrong answers and false claims

| | Subject | Verdict | What was tried | Entry |
|---|---|---|---|---|
| K1 | A spoofed group stays wrong while a crowd's beacons are lost | Open | The cure, 9cb39089, leaves a station no good fix after a tunnel, and was undone. The case now has a twin whose inputs a test compares | [Beacons](position/what-beacons-can-bound.md#which-cures-were-taken) |
| K2 | The README gave tests' offsets as limits of the error | Mended | The four scenarios of K52 to K55 no longer break a bound. The row that stays gives the whole move | [Beacons](position/what-beacons-can-bound.md) |
| K3 | A restart in a partition forgets the sound neighbours | Mended | `FormerCrowds` is still not stored, but under ten peers narrow no bound, and more need the own signal's confirmation. Aimed runs with restarts had no wrong fix. K53 has the false claims that remain | [Beacons](position/what-beacons-can-bound.md#an-aimed-search) |
| K4 | Twins were offered as excuses for covered wrong fixes | Open | The scenarios of five rows keep their bounds. The sixth is K51, and its row says that it breaks the contract | [Beacons](position/what-beacons-can-bound.md#which-cures-were-taken) |
| K5 | The roll call's counts had a risk of 1e-3 | Open | They now share 1e-9. A crowd that has only just come is still uncounted, and nothing was tried for that | [Roll call](bugs/auditor-09-roll-call-undercounts.md) |
| K6 | The repeater's test is a margin, and not derived from the risk | Open | Its fourth step was tried at odds of 21 in place of 6. On one seed each, that took a station of 40 from 99 to 97% good fixes and one of 14 from 63 to 39%. It was not kept, since no run shows a wrong fix from it. An aimed search broke its first step with several rides, which is mended | [Several rides](bugs/several-rides-under-a-repeater.md) |
| K7 | Without GPS, a repeater makes claims false | Mended | A place that may echo its aim clears nobody. Faint grids are still taken at their word, though no run shows harm | [Repeater without GPS](bugs/auditor-14-repeater-without-gps.md) |
| K8 | A small listed group, spoofed from its start, meets a crowd | Open | It still shows, outside the envelope. Its twin shows that no fix closes the kind. It has a row and an expected failure | [Pair](bugs/known-pair-200-pair-meets-a-crowd.md) |
| K9 | The geometry's bound rests on incomplete searches | Open | Five more false levers were found, and are mended, the last in the scenario that failed at 30abb6bd. The searches are still not exhaustive | [Below a tower](bugs/false-levers-below-a-tower.md) |
| K10 | A faint rider states its pool's velocity | Mended | The own carriers must now favour that velocity by 20 to 1. That is evidence and no proof, and the case that vanished was never traced | [Leaving train](bugs/rider-01-a-leaving-trains-velocity.md) |
| K11 | `confidence` is too high outside concrete too | Open | It now falls for a device that may have left its pool, or whose peers put it elsewhere. A sweep's overclaim was a storm. Faults that no residual shows have a row. The two hunts were not traced. A small one among rooms with different skies said 42% and met 18%, in 122 fixes | [Sweep](bugs/sweep-peers-undo-a-step-of-the-rate.md#confidence-under-several-skies) |
| K12 | A storm breaks bounds until a roof's statement comes | Mended | Every bound without an all-clear allows for the steepest storm | [No statement](bugs/auditor-07-storm-without-a-statement.md) |
| K13 | A roof with a wrong height signs false all-clears | Mended | The statement no longer depends on that height | [Wrong height](bugs/all-clear-from-a-wrong-height.md) |
| K14 | Steps of an oscillator shorten ranges | Open | Mended once a peer's rate is measured. Its first exchanges still assume 200 ppm, and 12 runs with three steps of 0.5 µs in a device's first eight seconds among anchors came to 0.42 of their bounds. They did not aim a step at an exchange | [Slow oscillator](bugs/anchors-slow-oscillator.md#the-same-for-peers) |
| K15 | A vague second jump, sloping barometers, and a pool on sidelobes | Open | The slope and the sidelobes broke nothing on three seeds each. A second jump of 60 to 150 m of a very faint device in a crowd came to 0.77 of its bound in six runs. Outside the envelope the first move already breaks the bound, as in K8 | [Suspicions](bugs/suspected-bounds-that-held.md) |
| K16 | Late samples pass as timely | Open | Mended where a time service keeps the clock, though a tester reports no such guard on a machine that has slept. Without one it is an expected failure. The 3 to 6 ms of a new slew were not tried | [Late samples](bugs/open-samples-late-from-the-start.md) |
| K17 | A ranging count that leaps dates ranges too fresh | Mended | A stamp counts only up to 100 ms after its request | [Leaping count](bugs/known-17-leaping-count.md) |
| K18 | A member can have an anchor's id | Mended | The id is reserved, and devices drop such an anchor | [Anchor's id](bugs/member-with-an-anchors-id.md) |
| K19 | `floor` stays wrong | Open | Guesses are no longer named, nor [a floor after a wait in the street](bugs/warden-01-wrong-floor-after-the-street.md). A barometer that is a whole storey off still gives a wrong one. Asking for 99.999% left 88% without a floor, and did not mend it | [Floors](bugs/known-19-floors-that-were-guesses.md) |

## Data, security and hangs

| | Subject | Verdict | What was tried | Entry |
|---|---|---|---|---|
| K20 | Fixes of b367a66, and some among forgers, do not replay | No fix possible | A replay must give every digit, and mended code gives other bounds on purpose. Runs of b367a66 and ef1c6463 were tried: each is refused with the build to use, and its logs still open. A forged grid is in no log | [Replay](bugs/breaker-a-guests-fix-did-not-replay.md) |
| K21 | A crash forgets a new bulletin | Mended | It is used only once written, unless the disk stalls for over 10 s. Its heads have room on a full disk | [Bulletin](bugs/crash-forgets-a-new-bulletin.md) |
| K22 | A torn page loses published grids | Mended | Two mirrors keep the last page, for pages of up to 4 KiB | [Torn page](bugs/log-torn-page-loses-published-grids.md) |
| K23 | The operator's clock decides whether a roll has begun | Open | A device keeps ended keys ended by a fix or by its own clock, and [a revocation needs no clock](bugs/caveat-w22-revoked-device-reads-multicasts.md). A new device, or one whose clock is slow too, still uses them | [Slow clock](bugs/known-23-a-slow-clock-brings-ended-keys-back.md) |
| K24 | Junk prolongs old keys, and an abandoned folder can outrank the true one | Open | Terms are now dates, which mends the second under a right clock. Junk still prolongs old keys, though a revoked device no longer reads the messages. Ignoring junk cut off devices with a late list | [Two folders](bugs/keys-04-two-copies-of-a-folder-make-keys.md) |
| K25 | Stolen signers' keys, no forward secrecy, revoked readers and open ports | Open | A revoked device now sees only ids. A stolen signer's key [has an exact twin](leads-on-keys-and-files.md#the-rest-of-k25). Forward secrecy and open ports were not tried | [Revoked reader](bugs/caveat-w22-revoked-device-reads-multicasts.md) |
| K26 | An oscillator over 620 ppm off silences a device | Mended | It answers each epoch with a reason, though with no fix | [Mistuned daemon](bugs/auditor-11-mistuned-daemon-falls-silent.md) |
| K27 | Two untraced failures of real daemons | Open | `device/10` fails alike with a thirteenth of a core. The faint device was not tried | [Reproducers](testing/reproducers-after-the-redesigns.md#again-with-every-control) |
| K28 | Overload collapses | Open | 360 daemons on 8 cores now give 24 to 52% good fixes. [One loop is left](testing/verdicts-on-the-daemons-leads.md#overload), and the old violations are untraced | [Crowds](system/crowds-asked-and-measured.md) |

## Other promises

| | Subject | Verdict | What was tried | Entry |
|---|---|---|---|---|
| K29 | Bursts pass budgets of up to 30 kbit/s | Open | Not tried. The row still names only 10 and 20 kbit/s | [Thin budget](bugs/locksmith-03-thin-budget-passed-after-a-cut.md) |
| K30 | Peers cost fixes | Open | [The rider's loss](bugs/a-weak-rider-takes-its-platforms-velocity.md) no longer shows under 40 skies. The two seeds were not tried | [Nine seeds](bugs/seeds-worse-than-alone.md) |
| K31 | Churn and arrivals ruin bounds | Open | Sixty that become 180 have no good fix in their worst 5 s, and an attempt gave 23%. Eight that a crowd leaves are an expected failure. With churn, twenty stragglers [now have 50%](bugs/a-huddle-never-excluded-a-repeater.md) | [Crowds](system/crowds-asked-and-measured.md) |
| K32 | `corridor` and `concrete` lost good fixes | Open | The storm's allowance cost `concrete` more, and it has a row. `corridor` was only measured again, at 40% | [Storm](bugs/open-storm-without-a-roof.md) |
| K33 | The large searches were old | Open | Five million fixes near ef1c6463 had no violation. The fixes since then have had only small searches | [Hunt](testing/hunt-of-five-million-fixes.md) |
| K34 | Four small faults | Mended | `deadline_early`, the audit's ports and the bench's budget are mended. The reason `late` after a suspend is no bug: its sentence begins with a pause | [Equipment](testing/breaking-the-equipment.md) |

## Tests, checks and documents

| | Subject | Verdict | What was tried | Entry |
|---|---|---|---|---|
| K35 | Three loosened tests had been put back | No bug | Nothing was owed. The ceilings of `timely_by_chance` have since risen from 2 to 24, as the cost of a fix | [Tenth review](testing/tenth-review-of-changed-tests.md) |
| K36 | A seed moved, and two regressions were deleted | Mended | The unlisted fifth allows no breach on all three seeds. `pilots_doppler_wraps` is back, with two runs as expected failures | [Deleted regressions](bugs/known-36-deleted-regressions.md) |
| K37 | Passing tests became expected failures | Open | The one of keys passes again, as K58 says. The other three are costs of true bounds, and keep their old assertions | [Eased tests](testing/eased-tests-before-ef1c6463.md) |
| K38 | Seven limits were eased | Open | One is back and passes, and three are expected failures. Three pinned something that is no promise | [Eased tests](testing/eased-tests-before-ef1c6463.md) |
| K39 | The simulator was changed after failures | Mended | The roof has no head start, and searches draw the steepest storms. [The tunnel's change](bugs/world-signal-reaches-into-a-tunnel.md) mended the world, and stays | [Storm](bugs/open-storm-without-a-roof.md) |
| K40 | `canopy check` passes what it only counts | Open | Crashes, silent runs, false counts and [far too many missed rungs](bugs/known-40-missed-rungs-pass.md) now fail. Runs without a fix, untraced grids and wrong figures still exit with 0 | [Checker](bugs/known-check-passes-a-crash-or-an-empty-run.md) |
| K41 | Some rules are kind | Open | A velocity is owed again after a repeater. Holding a limit to every instant was tried, and not kept. The rest was not tried | [Checker](bugs/known-check-passes-a-crash-or-an-empty-run.md) |
| K42 | Ceilings had slack, and two tests passed on silence | Mended | Both scenarios now allow no breach. A silent device must have traffic, which shows a hang of all but not of one | [Checker](bugs/known-check-passes-a-crash-or-an-empty-run.md) |
| K43 | Skips look like passes | Mended | The summary lists them. The sanitizers still run five regressions | [Checker](bugs/known-check-passes-a-crash-or-an-empty-run.md) |
| K44 | Limits were written down after failures | Open | Those of K7, K10 and the storm are mended, and those of K5, K6, K9, K16 and K29 are not wholly. The README no longer says "all" | [Caveats](manual-caveats.md) |
| K45 | The table of false claims was empty | Mended | It has rows for the repeater's test and the lever | [Known issues](../docs/known-issues.md#a-false-claim-inside-a-true-bound) |
| K46 | Tests in real time fail under load | Open | The four passed 6 runs each on eight cores that builds and other tests shared. That shows no rate under one in six | [Sanitizers](bugs/ci-01-deadlines-under-the-sanitizers.md) |
| K47 | Seeded tests flip with their noise | Open | The faint witnesses now have 20 fixes or more on twelve seeds. The late links became expected failures. The rest was not tried | [Faint witnesses](bugs/search-07-faint-witnesses-after-a-ride.md) |
| K48 | The safeguards' stage fails for unrelated reasons | Open | It allows 900 s, and prints why a first run fails. Its edits still need exact text | [Removals](bugs/ci-03-a-removal-that-showed-by-chance.md) |
| K49 | That stage passes by chance | Mended | A removal must break its own promise, and a hang does not count. Five more cover epoch reuse, keys and equipment | [Removals](bugs/ci-03-a-removal-that-showed-by-chance.md) |

## The twelve wrong answers of that README

| | Subject | Verdict | What was tried | Entry |
|---|---|---|---|---|
| K50 | A storm looks calm | Mended | As K12. It costs `concrete` and GPS alone most of their good fixes | [Storm](bugs/open-storm-without-a-roof.md) |
| K51 | A large spoofed group meets a crowd | Open | A following assistance keeps the bound, and so does a move that no train could make. For the rest, see K1 | [Shared jump](bugs/a-crowd-vouched-for-its-own-jump.md) |
| K52 | A solo device is spoofed in a crowd | Mended | It states 10 km after a possible jump, with or without sensors, unless `--peers` excludes a crowd | [Solo](bugs/scribe-01-solo-run-under-a-liar-in-a-crowd.md) |
| K53 | Only spoofed neighbours are heard | Mended | The bounds hold, and a sound device no longer claims a count. One that is spoofed with them is K51 | [Count](bugs/count-of-wrong-peers-claimed-by-beacons.md) |
| K54 | A crowd of liars stays inside the anchors' region | Mended | The own signal must confirm the pool's place and height, without the satellites that may be wrong. That check is at about three deviations | [Reflections](bugs/skeptic-01-reflections-confirm-a-lying-pool.md) |
| K55 | A repeater's fifth goes unheard | Mended | By beacons, five more are always allowed for. Lone devices and tight groups state 10 km | [Fifth](bugs/known-55-unlisted-fifth.md) |
| K56 | Brief witnesses pass a thin link unheard | Mended | Under 250 kbit/s they are never excluded | [Beacons](position/what-beacons-can-bound.md#the-older-wrong-answers) |
| K57 | A lost key record forgets a revocation | Open | The spare list now serves as a third copy. For a whole lost disk, the cure left every new device without peers, and was undone | [Keys](leads-on-keys-and-files.md#a-device-that-has-lost-both-copies-of-its-record) |
| K58 | A key from an old backup is refused | Open | Dated terms mend it, unless the clock has gone back too. The cure for that let a given-up key in, and was undone | [Two folders](bugs/keys-04-two-copies-of-a-folder-make-keys.md) |
| K59 | A stalled remote reader gets old fixes | Open | The offered window limits long JSON lines to a few. NMEA is as before | [Stalled reader](bugs/open-stalled-reader-on-another-machine.md) |
| K60 | gpsd keeps a dead service's fix | Open | A third process takes it back, unless the whole cgroup goes. No live systemd was tried | [gpsd](bugs/known-22-gpsd-keeps-the-fix-of-a-dead-service.md) |
| K61 | A lone device in concrete is too confident | Open | The peaks' width tells the venues apart only in part, and no estimator was built on it | [Concrete](bugs/journal-32-alone-in-concrete.md) |
