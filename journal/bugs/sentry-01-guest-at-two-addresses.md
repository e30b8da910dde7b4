# A guest that was listed at two addresses lost half of its hosts' datagrams

**Found by:** the tester `sentry`, a model.

**How it showed:** The guest had `no_grid` in 16 of 36 seconds.

**Cause:** It came with [the fix of pilot-05](pilot-05-old-address-first-cuts-a-device-off.md). Hosts send everything to a guest as a probe, and each probe moved on to the next address.

**Fix:** A guest keeps the address of its last request. At first any neighbour kept its address for 30 s, which [cost peers as long](latecomer-03-a-failed-network-is-held-too-long.md) when a network failed.

**Test:** `AddressBook.TriesTheOtherNetwork…`.

**Cost:** None found.
