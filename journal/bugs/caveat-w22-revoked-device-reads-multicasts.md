# A revoked device went on reading multicasts

**Found by:** a model that listed the manual's caveats.

**How it showed:** After `revoke` and its hand-out, the revoked device could read every member's grids and position, until a roll that nothing ordered. A fast clock at the operator's also left it the keys of a pending roll, and its unreadable datagrams kept old keys in use for ten minutes.

**Cause:** Multicasts were sealed under the generation's group key, which only a roll changes.

**Fix:** A list that revokes anyone gives its members a message key, which follows from the generation and the set of revoked ids. No clock and no order of lists enters it. Beacons stay under the group key, so a member without the list is still found. Once it has heard a notice of a later list and a multicast that it cannot open, it falls back to unicast.

**Test:** `MemberList.EachRevocationGivesAMessageKeyThatNoOtherListHas` and `LinkNotices.ARevokedDeviceReadsNoOneWithTheList…`.

**Cost:** 32 bytes of the list for each member and generation, and none on the air. Members without the list miss those with it for some seconds, and then have unicast's fewer peers. Daemons of ef1c6463 cannot read such multicasts. The revoked device still sees ids and beacons until a roll, and reads on while the generation in force is a lost key's.

**What failed:** An immediate roll would cut off every device that lacks the list after ten minutes, and end the bulletins in use. A chain of keys by the count of revocations would let new lists read all older ones, but two copies of a folder could then give a revoked device the same key.
