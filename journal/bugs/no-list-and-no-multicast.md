# A device without a list or multicast took itself to be alone

**Found by** a model that looked for a repeater's five who send no pips.

**It showed** as covered fixes up to three times outside their bounds: 35 of 242 among eleven devices under a repeater. Their links had lost multicast, and no hardware listed the neighbours. The huddle that the test was aimed at held.

**Cause.** The link said that its list came from beacons only while it could send them. Without multicast the empty list passed for the hardware's own, which proves that no five are in reach.
The daemon never offers discovery without multicast, so only a scenario or another driver reaches this state.

**Fix.** Such a device allows for any crowd, and states 10 km.

**What stays.** Neighbours that still have multicast can never hear those devices. Their claims `crowd` and `hidden` are then false, and the odds by silence are too high. A crowd without those devices has the same inputs. No bound of theirs broke in the four runs that were split by device.

**Tests.** The regression `no_list_and_no_multicast`, which has those 35 violations without the fix, and `open/neighbours_without_multicast_or_a_list`.
