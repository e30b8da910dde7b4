# A damaged member list took a device's ephemerides

**Found by:** the tester `equipment`, a model.

**How it showed:** After a restart beside a cut or older list, a device that lived on bulletins had no fix in 15 s.

**Cause:** Its keyring was empty, so its own kept bulletin had no signer.

**Fix:** Until it takes a list, it checks bulletins against its copy of the last one, less the record's revocations. It still has no peers.

**Test:** `Keys.ADeviceThatStartsBesideADamagedListStillKnowsTheSigners`.

**Cost:** None.

**What failed:** Nothing.
