# Whole bursts of ranging were lost between the daemon and its radio

**Seen.** On hand-started daemons, small groups among anchors had a median bound of 103 m in one audit, where the README said about 60. A lone rider's bound rose by 100 m in every third second. Guests had almost no good fix.

**Cause.** A rider among anchors, a guest and a host each ask for eight exchanges at once, a second apart, and a radio takes eight in any 0.999 s. The daemon wrote its requests to the pipe in turns of 25 ms.
So a burst often came a few milliseconds under a second after the last, and the bench's radio dropped all of it. Results waited up to 25 ms as well, which made some miss their fix.
The simulator counts a request at the time when it was made, and so never showed this.

**Fix.** A request, or a line in the pipe of a live device, now wakes the feed. No daemon can take the jitter out of a driver, so the manual asks a driver to hold a request until its radio has a turn, within the 40 ms that it had always been allowed.
The bench's driver does so for up to 30 ms with `--hold`. That was its only way until [a review](../testing/eighth-review-of-changed-tests.md). The radio's limit is unchanged.

Three lone riders at 24 to 30 dB-Hz among six anchors, for 40 s, one run each within six minutes:

| Daemon | Driver | Bound at most 75 m | Median, and 90% |
|---|---|---|---|
| Before | Drops | 48% | 78, 162 m |
| Before | Holds | 71% | 59, 106 m |
| Mended | Drops | 68% | 58, 157 m |
| Mended | Holds | 90% | 55, 78 m |
| The simulator | | 98% | 49, 64 m |

Seven requests a second, some milliseconds apart, would bear a driver that drops. That was not built, since it takes an eighth of the exchanges from every device.

**Test.** `Sensors.ARequestOrALiveLineEndsTheWaitForATurn`, and the audit's `field-anchors`.
