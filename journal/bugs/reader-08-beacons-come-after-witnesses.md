# Beacons brought ten witnesses later than the envelope counts them

Found by the tester `reader`, a model.

Ten devices started beside one under a liar, with `--multicast`, no list and 30 kbit/s. They were witnesses after 4 s, and their beacons took 7 s. Two covered fixes broke their bounds 4.8 times.

The census took any list to be complete within 2 s. Its guard for a late list counted unlisted senders, and a beacon lists its sender at once.

Now a small group allows for a crowd from each new sender, and from its own start, until two beacon periods of a group of eleven have brought no other. That leaves the last few of ten, whose beacons may all be lost,
and a lossy neighbour is also forgotten now and then. So six discovered neighbours count as a crowd, which is the room that the census leaves for lost messages.

The tests are `LinkSample.ASmallGroupKnowsThatItsListIsLateUntilBeaconsHaveBroughtAllOfACrowd` and `Census.AListThatIsMadeFromBeaconsMayLackSomeOfTen`. The script passes.

With `--multicast`, a group of under ten has bounds of 10 km for 2.7 s after each arrival, or 8 s at 30 kbit/s.
