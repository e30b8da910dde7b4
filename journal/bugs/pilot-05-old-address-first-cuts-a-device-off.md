# A list with a neighbour's old address before its new one cut that neighbour off

**Found by:** the tester `pilot`, a model.

**How it showed:** Three of 14 daemons restarted at new addresses, and the lists named both. The three had no peers to the end.

**Cause:** [Only the first address of a family](plumber-02-neighbours-at-two-addresses.md) was ever used.

**Fix:** `AddressBook` keeps the listed address from which a neighbour's new datagrams come. Probes to a silent one try each address in turn, so two that have both moved find each other too.

**Test:** `Daemons.HearEachOtherThoughEachLists…` and `AddressBook.…`.

**Cost:** A probe may go to a dead address, so a link can take a second or two longer to form. [Two more cases](sentry-02-a-neighbour-speaks-from-an-unlisted-address.md) were mended later.
