# Any user could read a signer's new secret, with its stolen old key

**Found by:** the tester `steward`, a model.

**How it showed:** The user `nobody` copied `KEY.earlier` beside a key file that had ended, and signed a genuine bulletin.

**Cause:** The fix of janitor-01 wrote that file as it would a result, readable by all. Its lock follows from the network's first key, which no roll changes.

**Fix:** The file has a key's mode from its first byte.

**Test:** `EndedKeys.UnlockNoFile…`.

**Cost:** None. A backup of that file still needs the care of a key.

**What failed:** A lock under the newest key would not serve, since the file is for the case that this key is lost.
