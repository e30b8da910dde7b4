# Restoring the documented backup certified revoked devices again

**Found by:** the tester `operator`, a model.

**How it showed:** With only `operator.key` restored, `certify` started a list afresh, and daemons took its second revision.

**Cause:** The manual named the key alone as the backup, the tool could not tell such a key from a shared one that is being
upgraded, and daemons compared only revisions.

**Fix:** A key that `certify` makes is marked as having a list, and is refused without it. An unmarked key gives a warning. A
daemon refuses a list that has a member whom it knows to be revoked, and still obeys that list's own revocations. The manual gives
the steps of backup and restore.

**Test:** `Keys.TheDocumentedBackupRestoresTheFolderAndTheKeyAloneIsRefused`,
`Keys.AListThatHasForgottenARevocationIsRefusedButItsOwnCounts`, and `Revocation.IsFinalInAnyHistory`, which plays seeded random
sequences of commands, late files, restarts and restored backups.

**Cost:** An older `canopy` cannot read a marked `operator.key` until its comment is deleted.

**Tried:** Taking such a list and masking the forgotten ids would be simpler, but the list hands those devices the group key of
every later roll.
