# Without its new key file, a device honoured a leaked key for good

**Found by:** the tester `upkeep`, a model.

**How it showed:** An hour after `roll --operator-key`, devices with the list alone pooled with the holder of the old key, and
reported nothing.

**Cause:** A generation ended only when the keyring held the next.

**Fix:** Each generation carries its end. The device gives it up ten minutes later, and reports `members_old` from the moment that
the list arrives.

**Test:** `LinkKeys.AReplacedOperatorsKeyEndsEvenForDevicesWithoutTheirNewKeyFile` and `Keys.ADeviceSaysThatItsNewKeyFileIsDue`.

**Cost:** A fleet that never got its key files loses its peers at that time.

**Tried:** Nothing else was tried.
