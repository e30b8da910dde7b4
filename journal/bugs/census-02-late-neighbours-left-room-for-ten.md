# Late neighbours left room for ten witnesses that the list did not have

Found by the developer `census`, a model, while tracing `open/timely_by_chance_*`.

## How it showed and why

A device with 23 neighbours, of whom 17 were late, now and then stated 10 km. The census takes ten witnesses as possible from a count of 5.5, to leave room for those that go unheard. Here nobody was unheard.

## Fix

The hardware's list has every witness. If fewer than ten remain once those with a late datagram in the last 4 s are taken out, the neighbours that show no signal no longer count. The same test excludes windows of the past.
A list of beacons gets no such test. The test is `Census.TheLateLeaveRoomForTenWitnessesOnlyIfTheListHasTenMore`. It costs nothing that we measured.

## What remains

The open scenarios still fail, with 9, 13 and 3 breaches. We logged which row opens the hypothesis. In `timely_by_chance_other_seed`, 17 of 23 device-seconds come from clause (b) or the latch, and not from the count:
the solo bound there is over 600 m, so the own signal cannot exclude a jump of 400 m. The other six fall where the device has doubted its time, and so can prove no link late, or has just been cut off or healed.
In `late_links_widen_the_bound_other_systems` the device that fails has a solo bound of 750 m too.
