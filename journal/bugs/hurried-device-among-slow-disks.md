# A hurried device in a group of three had no peers while their disks were slow

**Found by:** a whole run of the tests under the sanitizers, in `Daemons.StartedByHandPoolWithEachOtherButNotWithAStranger`.

**How it showed:** Device 3's first line was `late`, and of its 20 fixes not two had both peers.

**Cause:** That run's folder is gone, but two faults together give the same lines in virtual time: a slow processor on device 3, and syncs of 0.3 s on the others. A loaded machine has both.

1. With under three witnesses and a sync of over 0.29 s, a device took a lone device's part and sent it at 1.05 s, whatever its peers asked. A hurried peer has answered by then.
2. That part's end is rounded to a block, so at some speeds of the disk it was durable just after the message had left without it. No peer then got a grid at all.

**Fix:** A peer's request for a head start now buys the layout with two syncs, which gives the own fix more signal than the lone part does. A message waits half a block for a part that was laid out for it.

**Test:** `SlowCpu.AHurriedDevicePoolsWithTwoPeers…` fails without either half.

**Cost:** If the second sync is slower than the last ones, that epoch's fix has only the shorter first part.

**Still open:** Two syncs do not fit once each takes 0.48 s. An earlier part would then leave the device worse off than alone, so a hurried peer still gets none.

**What did not show it:** A lack of CPU alone. In 36 runs of three real daemons on one core, beside up to 40 busy loops or at the lowest priority, each device had both peers in five fixes or more.
In one of them a device was out of the pool for 8 s, which was not traced.
