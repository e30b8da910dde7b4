# Journal

Each entry is one design decision: the problem, what was tried with its numbers, and why one option won. An entry
tells what was known when it was written. The [manual](../README.md) describes the product as it is.

## Bugs

[bugs/](bugs/) has a file for each bug: who found it, how it showed, its cause, its fix and its test. A file's name mostly starts with the tester that found it. The testers are models.
A file tells how its bug stood when it was last worked on, whatever its name. [Known issues](../README.md#known-issues) lists those that are open.
[Verdicts on suspected bugs](suspected-bugs.md) says which suspicions have been tried, and [another table](manual-caveats.md) judges the manual's caveats. [A third](leads-on-keys-and-files.md) has the leads about keys and files.
[Verdicts on the known faults](verdicts-on-known-faults.md) says which of 61 faults of ef1c6463 are mended.

## Correlating, acquiring and finding the time

- [Fold first, then correlate](signal/correlator.md)
- [Pilots at one value a chip](signal/pilot-correlator.md)
- [All satellites in one pass, on lanes](signal/lanes.md)
- [The work around the correlator's kernels](signal/around-the-kernels.md)
- [Slices of Galileo's and BeiDou's pilots](signal/pilot-slices.md)
- [Cancelling carriers in the samples](signal/jammer.md)
- [Coherent fusion: read the bits together, integrate alone](signal/coherent.md)
- [Cold start by ballots](signal/cold-start.md)
- [Starting without GPS, and leaving a sidelobe](signal/start-without-gps.md)
- [Searching for a velocity, and for a tuner's offset](signal/velocity-and-tuner.md)
- [Finding the whole milliseconds](signal/finding-the-time.md)
- [Only the signal establishes the time](signal/time-from-the-signal.md)
- [Steps of the oscillator that the device does not see](signal/clock-steps.md)
- [Peaks that are not the signal](signal/false-peaks.md)
- [Measuring a venue's signal](signal/survey.md)
- [Recovery after a fault](signal/recovery.md)
- [Finding the signal sooner, and finding it again](signal/sooner.md)
- [Positions from 12 ms snapshots](signal/snapshots.md)
- [Snapshots with three systems](signal/snapshots-three-systems.md)
- [Our RINEX reader and orbits, or RTKLIB's](signal/rtklib.md)
- [Sleeping through the middle of the window](signal/duty-cycle.md)
- [Handing a find to a crowd whose tuners are off](signal/handing-a-find-to-the-crowd.md)
- [Only the own signal proves a clock](signal/only-the-own-signal-proves-a-clock.md)
- [Following a hit before trying it](signal/pull-in.md)
- [What a device brings to a start: its last fix, and a rough position](signal/remembered-oscillator-and-rough-position.md)
- [Searching around the last fix](signal/search-after-a-loss.md)
- [Holding the time through a tunnel (rejected)](signal/time-through-a-tunnel.md)
- [Searching every place within the limit](signal/wide-search.md)
- [Cheaper kernels, for the same correlations](signal/cheaper-kernels.md)
- [Predicting the GPS message](signal/gps-message.md)
- [Ordinary fixes with Galileo alone or BeiDou alone](signal/one-pilot-system.md)
- [Searching a tunnel in turns](signal/searching-in-turns.md)
- [A search and a window in one epoch](signal/a-search-and-a-window-in-one-epoch.md)
- [Only as much signal as the crowd needs](signal/signal-by-need.md)
- [Integrating the whole window, with GPS's bits wiped off](signal/whole-window.md)
- [Following a braking train](signal/following-a-braking-train.md)
- [Where a newcomer's seconds go](signal/a-newcomers-seconds.md)
- [A crowd's first round](signal/a-crowds-first-round.md)
- [A tunnel beside a platform](signal/a-tunnel-beside-a-platform.md)
- [Scans in 16 bits that share a spectrum](signal/scans-that-share-a-spectrum.md)
- [The time in a find's first window](signal/the-time-in-the-first-window.md)
- [A newcomer's first round](signal/a-newcomers-first-round.md)
- [Signal work that need not be done](signal/what-need-not-be-done.md)

## Geometry, fusion and the bounds

- [How wide the bounds must be](position/bounds.md)
- [What a fix's witnesses prove](position/witnesses.md)
- [Renewing a former crowd's credit](position/renewing-the-credit.md)
- [The device's own grid as a witness against its geometry](position/own-grid-as-witness.md)
- [Hunting wrong fixes](position/hunting-wrong-fixes.md)
- [Rides that nothing has seen yet, and a turn that the sky gets wrong](position/unseen-rides.md)
- [Height: learn the venue's bias, and trust no barometer in the bound](position/height.md)
- [Relative geometry: a window of raw ranges, solved afresh](position/geometry.md)
- [The geometry's bound: solution separation in place of fitted tails](position/geometry-bound.md)
- [Ranges that are too long: a second fit, not a better test](position/biased-outsiders.md)
- [Timestamps that may not be the samples' clock](position/foreign-timestamps.md)
- [Summing peers whose clocks are unknown](position/distances-in-the-sum.md)
- [Each grid carries its own reference, and weights come from earlier epochs](position/reference-in-every-grid.md)
- [Measuring the distance to the limit](position/fusion-limit.md)
- [What overlapping venues still cost](position/what-overlaps-still-cost.md)
- [What the wider envelope costs, and what did not win it back](position/what-the-envelope-costs.md)
- [One derived bound, raced against the guards](position/derived-bound.md)
- [Fusion against its limit](position/fusion-limit-results.md)
- [Heights that wrong barometers hide, and when to leave the pool](position/hidden-heights.md)
- [One repeater over many: open until excluded](position/repeaters.md)
- [Why a few liars gave a whole crowd 10 km](position/liars-in-a-crowd.md)
- [One latch for the own signal](position/own-signal-latch.md)
- [Rides that nothing shows](position/rides-that-nothing-shows.md)
- [A bound reads only the signal that its fix names](position/durable-signal-only.md)
- [What a sample of the neighbours can prove](position/the-draw.md)
- [What a neighbour must show to be no witness](position/excluding-witnesses.md)
- [Where the signal's part of the bound had slack](position/ladder-and-slack.md)
- [What is left to narrow in the signal's levels](position/variance-rules.md)
- [Confidence that follows the venue](position/calibration.md)
- [One set of wrong peers, and what else narrows the geometry's term](position/one-wrong-set.md)
- [Forged reports in the geometry's bound](position/forged-reports.md)
- [Ruling out a device's other places](position/other-places.md)
- [Sky positions in a loose layout](position/loose-layouts.md)
- [Older ranges for a device with few partners](position/older-ranges.md)
- [An error for each sky position](position/sky-position-errors.md)
- [The error that a venue's sky positions share](position/shared-sky-errors.md)
- [What the rotation may remember](position/rotation-memory.md)
- [The reach of a ride that any subset of the devices takes](position/rides-of-any-subset.md)
- [A ride's reach as a claim that holds](position/ride-reach.md)
- [A ride that is older than the window](position/older-rides.md)
- [Following the riders of a gentle vehicle](position/following-riders.md)
- [What the fixes of 0.2.0 cost](position/cost-of-the-fixes-of-020.md)
- [One test for a wide repeater in each epoch](position/repeater-test.md)
- [Silence excludes no witness](position/silence-is-no-evidence.md)
- [Steeper slopes for a storm that shows](position/steep-storms.md)
- [Which velocities a fix states](position/unknown-velocity.md)
- [What the redesigns cost together](position/cost-of-the-redesigns.md)
- [An accelerometer that remembers nothing](position/accelerometer.md)
- [Partners for a radio with few sessions](position/few-sessions.md)
- [Fifty seconds of ranges](position/fifty-seconds-of-ranges.md)
- [A pulse on late links](position/late-links.md)
- [Remembering a proven shape](position/proven-shape.md)
- [A fallback that an app can use](position/sound-bound.md)
- [A sound bound that rests only on its own premise](position/sound-premise.md)
- [Partners in three dimensions](position/partners-in-three-dimensions.md)
- [A layout whose range errors last](position/lasting-range-errors.md)
- [The reach within which a radio answers surely](position/sure-reach.md)
- [The repeater test learns the noise from the grids' residuals](position/odds-by-residuals.md)
- [Silence as evidence: pips](position/silence.md)
- [What a ride's reach costs in a rider's day](position/what-a-rides-reach-costs.md)
- [The own signal's delay limits a ride under a repeater](position/own-delay.md)
- [A pool is not one room](position/rooms.md)
- [The ionosphere's all-clear](position/all-clear.md)
- [Anchors](position/anchors.md)
- [Reaching anchors after a tunnel](position/anchors-after-a-tunnel.md)
- [Anchors as points of the layout](position/anchors-in-the-layout.md)
- [One table of regions, and what is left in the signal's levels](position/table-of-regions.md)
- [The storm that peers leave open](position/the-storm-that-peers-leave-open.md)
- [Confirming a pool that beacons list](position/confirming-a-pool.md)
- [What beacons can bound](position/what-beacons-can-bound.md)
- [The likely floor](position/likely-floor.md)
- [What limits the good fixes of weak places](position/what-limits-weak-places.md)

## The link, the daemon and the source

- [Direct sharing, against relayed sums and all-to-all](system/sharing.md)
- [Where the time goes](system/where-the-time-goes.md)
- [Peers and the byte budget](system/peer-link.md)
- [Multicast](system/multicast.md)
- [Half again as many peers, by smaller messages](system/smaller-messages.md)
- [An epoch in parts, against one grid for each epoch](system/epoch-in-parts.md)
- [Old datagrams, claimed ranks and crash loops](system/replays-and-restarts.md)
- [A crowded channel: enough peers in some seconds](system/a-crowded-channel.md)
- [A key for each device](system/device-keys.md)
- [The durable log](system/log.md)
- [Getting samples into the daemon](system/front-end.md)
- [Who enforces the deadline](system/client-deadline.md)
- [A deadline that rests on evidence](system/deadline-from-evidence.md)
- [Readers that know no deadline](system/readers-without-a-deadline.md)
- [Pooling recordings offline](system/offline-pooling.md)
- [The layout of the source](system/layout.md)
- [Building for ARM](system/arm-build.md)
- [Key lists in one order](system/key-lists-in-one-order.md)
- [Riders enrol themselves](system/enrolment.md)
- [A live sensor line names its run](system/live-line-names-its-run.md)
- [One keeper of time](system/one-keeper-of-time.md)
- [A range echoes its request](system/range-echoes-its-request.md)
- [A wire that can change](system/a-wire-that-can-change.md)
- [An epoch whose cost is bounded](system/bounded-epoch.md)
- [Why real daemons lost good fixes that virtual ones kept](system/late-devices.md)
- [A device that only waits for a core](system/waiting-for-a-core.md)
- [Good fixes that level off under load](system/levelling-off.md)
- [A queue of answers, and searches that give way](system/a-queue-of-answers.md)
- [One plan for each epoch](system/one-plan.md)
- [Cheaper answers: what paid and what did not](system/cheaper-answers.md)
- [The answer's cost: kernels, shared fits and bounds that stop early](system/the-answers-cost.md)
- [The cost of signatures](system/cost-of-signatures.md)
- [A tag for each listener](system/tags.md)
- [The CPU outside the signal path](system/outside-the-signal-path.md)
- [A radio that the daemon opens itself, and ephemerides that it fetches](system/radio.md)
- [A fleet's health in one place](system/fleet-health.md)
- [A rolling upgrade from 2a8cfd6a](system/rolling-upgrade.md)
- [Motion and acceleration from raw sensors](system/dead-reckoning.md)
- [How long a turn to search lasts](system/longer-turns-to-search.md)
- [Placing venues by their cost, and staggering their seconds](system/runner-placement.md)
- [Placing a connected city](system/placing-a-connected-city.md)
- [What an outsider can follow](system/what-an-outsider-can-follow.md)
- [Finding a fair draw of any crowd: the roll call](system/roll-call.md)
- [A crowd that the link cannot carry](system/crowds-beyond-the-link.md)
- [When calls may take the peers' places](system/urgent-calls.md)
- [Bulletins: signed items that any device passes on](system/bulletins.md)
- [Guests](system/guests.md)
- [Hosts vouch for a guest's ride](position/vouched-rides.md)
- [The newest ranges first, and from peers who can answer](position/newest-ranges.md)
- [Calm accelerometers limit a ride's speed](position/calm.md)
- [Whom and when to range, for the ties that a bound lacks](position/ranging-for-ties.md)
- [What the ties of a ride lack](position/what-the-ties-lack.md)
- [The ledger of the metro's lines](position/ledger-of-the-lines.md)
- [A crowd that has left counted twice](position/a-left-crowd-counted-twice.md)
- [The errors beside a ride](position/beside-a-ride.md)
- [Which group a layout takes to be at rest](position/the-layouts-rest.md)
- [Less work between the last grid and the answer](system/less-work-after-the-grids.md)
- [Timing each command on a small and a large input](system/timing-the-commands.md)
- [Large crowds, and multicast on a full channel](system/large-crowds-and-a-full-channel.md)
- [Crowds and overload: asked, measured, and why the rest is missed](system/crowds-asked-and-measured.md)
- [The same answer for less, outside the correlator's kernels](system/same-answer-for-less.md)
- [Half the CPU, and a deeper signal: asked and measured](system/cpu-results.md)
- [A whole device in a shared library](system/library.md)
- [Recording a live device, and a replay that matches it](system/record-and-replay.md)
- [An estimate for the seconds without a fix](position/estimate.md)
- [A manual of half the size](manual-redesign.md)

## The simulator and the checks

- [The baseline](testing/baseline.md)
- [A ledger of lost seconds](testing/ledger-of-lost-seconds.md)
- [The world as a function of a key](testing/world-as-a-function.md)
- [One channel for two signal modes](testing/signal-modes.md)
- [Three systems' samples at under twice the cost of one](testing/weak-signals-on-combs.md)
- [Weak signals on sixteen sparse combs](testing/sparse-combs.md)
- [Real Wi-Fi ranging in the world](testing/wifi-ranging.md)
- [A satellite's two codes on one comb](testing/two-codes-on-one-comb.md)
- [Pilots at the wrong millisecond, without samples](testing/pilots-in-the-correlator-mode.md)
- [How the world stands around real processes](testing/runner-real-time.md)
- [Spreading devices over machines](testing/runner-teams.md)
- [From 10 machines to 1,000](testing/runner-climb.md)
- [A checker that fits in 50 KB a machine](testing/checker.md)
- [Checks that could not fail](testing/checks-that-can-fail.md)
- [A second checker](testing/audit.md)
- [Proving that each safeguard is held by a test](testing/safeguards.md)
- [Tests that let a gain land: seeds, mended bugs, the gate and cores of their own](testing/letting-a-gain-land.md)
- [Trying to break the narrowed bounds](testing/breaking-the-narrowed-bounds.md)
- [Faults of CPU that follow the counted costs](testing/scaled-cpu-faults.md)
- [The nine eased checks](testing/the-nine-eased-checks.md)
- [What each large sweep found](testing/large-sweeps.md)
- [The aimed search](testing/aimed-search.md)
- [Checking every claim](testing/checking-claims.md)
- [The report is drawn in the browser, from integers](testing/report.md)
- [Why devices per core varied fourfold](testing/devices-per-core.md)
- [The independent hunt](testing/independent-hunt.md)
- [A review of changed tests and promises](testing/review-of-changed-tests.md)
- [Hand-started daemons after the redesigns of drivers, time and keys](testing/hand-started-daemons.md)
- [The audit of hand-started daemons, with equipment](testing/promise-audit-with-equipment.md)
- [The whole audit, twice, on a crowded machine](testing/promise-audit-on-a-crowded-machine.md)
- [Breaking the pool's confirmation, the guarded call and the vouched ride](testing/breaking-the-pool-check.md)
- [The world's keys for a rider's day](testing/riders-day-keys.md)
- [A rider's figures, and their baseline](testing/riders-figures.md)
- [Changed tests and promises, from 75deee3a to ed188f0e](testing/second-review-of-changed-tests.md)
- [Tests that keep up with redesigns](testing/tests-that-follow-redesigns.md)
- [Changed tests, from 7a44bb58 to 6997ce8b](testing/third-review-of-changed-tests.md)
- [The wrong answers, before and after the redesigns](testing/wrong-answers-before-and-after.md)
- [Twins of the wrong answers that stay](testing/twins-of-open-bugs.md)
- [Changed tests, from b367a66 to 303875db](testing/fourth-review-of-changed-tests.md)
- [The known bugs' reproducers, after the redesigns](testing/reproducers-after-the-redesigns.md)
- [Changed tests, from 08e03ce5 to 8ea807cc](testing/fifth-review-of-changed-tests.md)
- [Changed tests, from 33e5f69e to bb56f374](testing/sixth-review-of-changed-tests.md)
- [Changed tests, from ef1c6463 to 9974251f](testing/seventh-review-of-changed-tests.md)
- [Changed tests, from ef1c6463 to 182d96dd](testing/eighth-review-of-changed-tests.md)
- [Changed tests, from 182d96dd to 1c8733aa](testing/ninth-review-of-changed-tests.md)
- [Changed tests, from a144a07f to 76e1c100](testing/tenth-review-of-changed-tests.md)
- [Changed tests, from ef1c6463 to a144a07f](testing/eleventh-review-of-changed-tests.md)
- [Changed tests, from fb41720f to eb70dc82](testing/twelfth-review-of-changed-tests.md)
- [Changed tests, from 35b4f9cc to 290db345](testing/thirteenth-review-of-changed-tests.md)
- [Changed tests, from 518eafaf on](testing/fourteenth-review-of-changed-tests.md)
- [Changed tests, from 2a8cfd6a on](testing/fifteenth-review-of-changed-tests.md)
- [Changed tests, from 8a684e8c on](testing/sixteenth-review-of-changed-tests.md)
- [Changed tests, from eae28779 on](testing/seventeenth-review-of-changed-tests.md)
- [The ceiling of a bug whose error is a liar's offset](testing/ceilings-of-unseen-liars.md)
- [The last testers of the bug round](testing/last-testers-of-the-bug-round.md)
- [The last check of every promise](testing/last-check-of-every-promise.md)
- [Seven testers and a hunt](testing/seven-testers-and-a-hunt.md)
- [The tests that were eased before ef1c6463](testing/eased-tests-before-ef1c6463.md)
- [The core's promises at fb41720f](testing/promises-through-suspends.md)
- [The operator's tools](testing/upgrades-and-key-histories.md)
- [Promises that got weaker](weakened-promises.md)
- [Figures of earlier commits](testing/figures-of-earlier-commits.md)
- [A new user's trial](testing/new-user-trial.md)
- [Trying to break a rider's day](testing/breaking-the-riders-day.md)
- [A rider's day and large crowds, with all redesigns together](testing/riders-day-results.md)
- [Trying to break the optional equipment](testing/breaking-the-equipment.md)
- [A hunt of five million fixes](testing/hunt-of-five-million-fixes.md)
- [A trial of enrolment from its manual](testing/enrolment-trial.md)
- [The metro at rush hour](testing/metro.md)
- [The connected city on many machines](testing/city.md)
- [The city and the metro on 500 machines](testing/five-hundred-machines.md)
