# A daemon never pooled again after its interface was made anew

Found by the testers `operator` (03), `reader` (06) and `record` (08), all models.

The interface was deleted and came back under its name. From then on every send and join failed, and the status showed no problem.

The daemon had looked up the interface's index once, for its groups, for link-local peers and for a link-local `--udp`. The kernel gives a new interface another index.

Once a second the daemon now looks the names up again, and joins its groups or binds its socket anew. It also joins again after a failed send or join, and after 5 s in which not even its own beacons came back. That last sign covers
an MTU under 1,280 bytes, which drops IPv6's groups and leaves the index. Listening to the kernel's notices of links would be quicker, but Wi-Fi drivers send those at every scan.

The tests are `LocalLink.MulticastsGoOnOnceTheInterfaceIsBack` and `UnicastsGoOnOnceTheInterfaceIsBack`. All three scripts pass. The cost is one look-up a second, and was not measured.
