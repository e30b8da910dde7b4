# A guest that was listed at two addresses lost half of its hosts' datagrams

**Found by:** the tester `sentry`, a model.

**How it showed:** The guest had `no_grid` in 16 of 36 seconds.

**Cause:** It came with [the fix of pilot-05](pilot-05-old-address-first-cuts-a-device-off.md). Hosts send everything to a guest as a probe, and each probe moved on to the next address.

**Fix:** A neighbour that has spoken within 30 s keeps its address. Of two addresses that differ only in their interface, the one that it spoke on counts, which is the first half of the tester's find 02.

**Test:** `AddressBook.KeepsTheInterface…`.

**Cost:** Two neighbours that both move without a restart find each other after 30 s.

**Still open:** A neighbour that speaks from none of its listed addresses is sent to at the first, even if that is dead.
