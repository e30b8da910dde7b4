# A restored list that lacked a member was taken

**Found by:** the tester `warden`, a model.

**How it showed:** A backup lacked the latest `certify`. The operator revoked another id from it, and devices dropped the sound device, although the manual
said that they refuse such a list. The manual's steps for a lost list also ended in an error.

**Cause:** The record looked only for forgotten revocations and rolls.

**Fix:** It keeps the number of a list's ids, the revoked included, and their hash. No command removes an id, so fewer ids, or as many other ones,
are refused. The steps for a lost list now say what else to delete.

**Test:** `Keys.AListThatHasForgottenAMemberIsRefusedUntilThatIsCertifiedAgain`.

**Cost:** None measured. A restored list that has since gained more ids than it lost is still taken, and the manual says so.

**Tried:** Keeping every id would see that too. It was not built, since the record is compared with its files every 2 s and would grow to megabytes.
