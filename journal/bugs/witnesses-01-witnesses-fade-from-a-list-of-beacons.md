# Past witnesses faded from a list of beacons

Found by the tester `witnesses`, a model.

A device under a liar had ten faint witnesses for 10 s, and then lost 95% of its datagrams. With `--multicast` and no list it forgot them after 5 s, took itself for outside the crowd, and broke its bound five times over.

A hardware's list shows that a crowd has gone, and a list of beacons cannot. A device that has listed ten by beacons, and may have had ten witnesses, now keeps the hypothesis open. Keeping it a crowd in the
census would have been simpler, but that drops the witnessed place of every rider who leaves a station.

The tests are `OwnSignalTest.AListOfBeaconsThatForgetsItsWitnessesDoesNotCloseIt` and `Census.UndecidedNeighboursThatAListOfBeaconsForgetsMayHaveBeenWitnesses`.
A device whose crowd left it no witnessed place keeps 10 km until it restarts. A device that never listed more than nine of the ten is not protected.
