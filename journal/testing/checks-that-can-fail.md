# Checks that could not fail

**Problem.** Five parts of the test rig could not have shown the fault that they were there for. Each is mended, and each has a test that plants the fault.

| Gap | Why it could not fail | Now | Planted fault |
|---|---|---|---|
| Confidence falls at a cut-off | A cut-off counted only if the device's own bound grew, so a device that kept its bound was exempt | The truth says whose power it lost | The same confidence, at three bounds |
| `clock_step_s` in virtual time | Device code saw the machine's real clock | It sees its own device's | Epochs named by the wall clock |
| First and last epochs | They have no truth line | The neighbouring lines carry those places | A 36 m error in each |
| Ranging past the budget | The asker alone decided whether an answer came | The responder sends back a refusal | A runner that drops refusals |
| The oscillator's rate | It was given exactly, against true time | The rate is the assistance's, and readings wander by 0.2 ms | Exact readings |

## The choices

**Cut-offs.** My first idea was to count every fall from pooled to solo. That blames a device that leaves out deaf peers, as it should. Counting only those with no peer in reach still
blames a device whose peers were worth nothing: its confidence then moves by chance, and the check would trip half the time. So the truth gives the peers' power, and a cut-off needs four times the device's own.

**The wall clock.** The core has no wall-clock input, so one could argue that there was nothing to step. But the promise is that it never reads one, and only real time would have caught it doing so. A field in the
hardware interface would have had no reader. Replacing `clock_gettime` on the stepping thread catches the fault as it would really be written.

**Refusals.** The honest design has the responder make the answer. In virtual time that costs a second round, 50 ms, which would lengthen the shortest delays and change every figure. A refusal that
overtakes the result changes nothing for a responder within its budget. Between machines it needs a round trip shorter than the link's least delay; a slower one lets the result through.

**The rate.** Hiding the stated rate is not enough, since a daemon can fit a line through readings. A host clock with a rate of its own would hide it for good, but clients read deadlines on that clock, so
every timer in two processes would need scaling. With the wander, a fit over a minute is worse than assistance. A fit over hours would still beat it. Readings err only ahead, so that the rig itself never makes a fix late.

## Never worse than alone

The promise compares two runs, and they draw different noise, because noise follows what a device correlates. Second by second, a device near its threshold loses solo fixes and gains as many. So lost fixes are
tested against gained ones, and errors are compared by venue with a margin. A loss of under 13 fixes, or a p95 error under a quarter larger, escapes; `canopy plan` prints both runs' figures for that reason.
On the old bound the rule trips as it should: the strong devices of `skylight` had a p95 error of 41 m, against 10 to 13 m alone.
