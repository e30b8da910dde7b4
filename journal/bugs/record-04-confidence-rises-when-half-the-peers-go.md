# Confidence could rise when half of the peers went

Found twice, by testers that are models.

**How it showed.** After 20 peers became 10, 11 of 55 fixes stated more confidence than before. Later it rose after a fix that lacked the own grid, as under a full disk.

**Cause.** The rule that holds it down compared counts of grids. At first it forgot that both counts hold the own grid. Its first repair assumed that both do.

**Fix.** The rule counts `peers`, the number that a client sees, and so needs no allowance. The fall is at least the last printed digit, so it shows at any confidence.

**The checker** had only compared means over total cut-offs of weak devices. It now holds every fix to the rule, wherever the truth shows that the peers' power fell.
The mean stays, because it also covers a restart, after which a device has no earlier fix to compare with.

**Tests.** `RecentFixes.LosingExactlyHalfOfThePeersLowersTheConfidence` and `Promises.OneConfidenceThatSurvivesTheLossOfHalfOfThePeers`.

**Cost.** None in good fixes, since no position or bound changes.
