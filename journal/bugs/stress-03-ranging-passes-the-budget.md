# By multicast, a device between several groups passed its budget

Found by the tester `stress`, a model.

Two devices on a concourse reached six groups that did not reach one another, and carried 308 kbit/s of 300. The budget allowed for answering as many ranging exchanges as the device asks for, and each of
the six groups asked for that many.

A multicast now states among how many partners its sender spreads its ranging. A receiver adds up its share of each, and leaves as many groups as pay for the excess. Counting only the groups that it has joined
left a thin link 4.6% over, since those that it has left go on asking. They are now taken to be like the joined ones that have few partners.

The tester's layout, in virtual time, went from 308.0 to 279.5 kbit/s, and from 99.1% to 99.2% good fixes. The test is `ThinMulticast.ADeviceBetweenGroupsLeavesRoomForAllTheirRanging`. Every multicast is one byte longer.
