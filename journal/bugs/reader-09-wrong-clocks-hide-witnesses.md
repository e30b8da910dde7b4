# By multicast without a list, a wrong clock kept a device out

Found by the testers `reader` (03 and 09) and `operator` (04), both models.

## How it showed

A faint device whose clock was 2 s off never had a peer. Ten such witnesses beside a device under a liar left it with no neighbours, and all its covered fixes broke their bounds five times over.

## Cause

Clocks that differ are bridged by a challenge, which is a unicast. The link challenged only listed neighbours, and a beacon with a wrong stamp lists no one. Nor did the daemon have an address for a
neighbour that it had found, so it dropped every unicast to one in silence.

## Fix

Multicasts leave from the unicast socket, and the daemon sends a unicast to where the device's last authentic datagram came from. The link challenges an unlisted sender, and lists it on its echo. Until then
a small group takes it for the first of a crowd. A unicast without an address counts as a send error.

Listing the sender at once would have been shorter. But anyone can replay old beacons, and phantom neighbours raise the fifth that counts as wrong, in any crowd.
Sending challenges to a group would have needed no addresses, but all the group's members would have paid for them.

## Tests

`LinkSample.AClockThatIsWrongByAnyAmountKeepsNoOneOutOfAListOfBeacons` and `LocalLink.AUnicastGoesBackToWhereAMulticastCameFrom`. All three scripts passed.

## Cost

Replayed beacons from before their senders had the time can widen a small group's bounds, for a minute after each minute of silence. The extra greetings were not measured.

The script `reader/03` fails again for [another cause](reader-03-faint-device-waits-for-its-own-time.md).
