# A device with a late list was cut off at the second of a roll

**Found by:** the tester `operator`, a model.

**How it showed:** The manual gives the old keys ten minutes more. A device without the new list pooled in 0 of 22 fixes after the
roll.

**Cause:** A datagram's stamp alone picked the generation, so the ten minutes helped only slow clocks.

**Fix:** Until the old keys retire, a datagram that fails under its stamp's generation is tried under the other. A member that
should be using the new keys and has never shown them is answered under the old, and while there is one, so are multicasts. That
also serves a device whose list has the roll under keys that a revocation has since replaced.

**Test:** `LinkKeys.ADeviceWithALateListKeepsItsPeersForTenMinutes`, by unicast and by multicast.

**Cost:** The late device loses a second or two of its peers' grids. A revoked device can read multicasts for those ten minutes if
a member is late, or if someone forges a datagram of a member that is absent. Around a roll, a forged datagram is tried twice.

**Tried:** Sealing under the old keys for ten minutes in any case would only move the roll.
