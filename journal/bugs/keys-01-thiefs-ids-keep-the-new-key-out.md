# A thief's made-up ids kept the new operator's key out

**Found by:** the author of the first fix for `caretaker-02`, a model, who noted it as a cost. That fix was never released.

**How it showed:** A device took a list in which a thief of the operator's key had certified an id. It then refused the list of `roll --operator-key`, and went on obeying the thief.

**Cause:** The new key's list was refused if it lacked an id of the old key's. A device cannot tell a thief's ids from those that a backup lacks.

**Fix:** The list is taken. The record keeps the old key's ids while the list lacks some and still has that key's generation. The daemon names them and reports
`members_old`. A running daemon still hears them under the old generation, in which a thief can pose as any member anyway.

**Test:** `Keys.AThiefsIdsDoNotKeepOutTheNewOperatorsKey`, which failed before the fix.

**Cost:** A member that the backup lacks is dropped at the roll, or at a restart, unless the operator certifies it. After a theft, `members_old` stays until a list without the old
generation arrives.

**What is left:** A thief's revocations still keep the new list out, until the operator repeats them or deletes the device's record (`Keys.OpenAThiefsRevocations…`). A backup that lacks a true
revocation gives the device the same files.

**What failed:** Taking the new key's list, and only leaving the revoked ids out of the keyring, was tried on three real daemons with such a backup. The revoked one got its new key file like the
rest, and opened 52 messages in 26 s. With the refusal it opened none.

**Since then:** A list of a higher term is always taken, and a thief's revocations stay final (`Keys.AThiefsRevocationsStayFinal…`). See [Key lists in one order](../system/key-lists-in-one-order.md).
