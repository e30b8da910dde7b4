# Revocations in a list from before the upgrade were never passed on

**Found by:** the tester `second`, a model.

**How it showed:** A device was revoked with an earlier `canopy`. Among new daemons, one with the list before that pooled with it in all 30 fixes, and
nothing said why its neighbour did not tell it.

**Cause:** Only the operator's key can sign a notice, and a list of 0.2.0 has one signature over all its megabytes.

**Fix:** A device need not be sent the megabytes, since it has them. A revocation only takes entries out of a list. So a teller passes on excerpts:
the revision, the revoked ids and the signature. The told device applies them to its own list, on the thread that reads its files, and obeys them if
the result matches the signature. Any `certify`, `revoke` or `roll` also signs such a list anew, with notices.

**Test:** `Keys.RevocationsInAListOfVersion02ArePassedOnForGood`, with 102 ids in three excerpts, failed before the fix. Also
`Notice.OnlyAllTheUnchangedExcerpts…` and `LinkNotices.AListOfVersion02IsToldInExcerpts…`. With a list from the real 0.2.0, the reproducer went from
30 of 30 fixes to 0, and its control stays at 0. By multicast it is 0 of 25.

**Cost:** A network with such a list now pays for notices too. A proof reads and hashes the own list, at most once in 2 s. Nothing vouches for an
excerpt until then, so a forged one makes a device reserve the notices' share of its link. A daemon of 0.2.0 counts excerpts as unauthentic datagrams.

**What failed:** The first answer was an upgrade step and a warning, which is no fix. Sending the whole list was worked out and not built: 40,000 ids
take five hours at the notices' rate. A neighbour's own word would let any member silence the rest.

**Still open:** If the later list also has a new member or a new roll, its signature covers keys that the device has never had. That is the expected
failure `Keys.OpenAListOfVersion02…`.

**Since then:** The excerpts are gone, with their tests. A daemon does not use such a list, and `canopy keys migrate` signs it anew (`KeyUpgrade.*`). See [Key lists in one order](../system/key-lists-in-one-order.md).
