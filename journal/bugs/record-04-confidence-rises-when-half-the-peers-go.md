# Confidence could rise when exactly half of the peers went

Found by the tester `record`, a model.

After 20 peers became 10, 11 of 55 fixes stated more confidence than before. The rule that holds it down compared counts of grids that both held the device's own, and 11 is over half of 21.

The rule now allows for the own grid. The test is `RecentFixes.LosingExactlyHalfOfThePeersLowersTheConfidence`, and the fix costs nothing.
