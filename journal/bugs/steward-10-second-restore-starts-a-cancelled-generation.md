# A second restore started a cancelled generation, and revoked a sound signer

**Found by:** the tester `steward`, a model.

**How it showed:** The operator restored an old backup and made a new key. Weeks later it restored a newer backup, whose pending key had never started, and reconciled with the fleet's list.

**Cause:** The fleet's key did not name the folder's, so `reconcile` took its list for a thief's.

**Fix:** A record of a later key is believed, since a device has that key from a key file. A list has a twin: a thief of the first key can sign the same bytes, even naming the folder's key, which is public.
So where doubting such a list would revoke a signer, or put another generation in force than the list's, the command changes nothing and asks for the record or `--trust`.

**Test:** `EndedKeys.OpenASecondRestore…`, in which only the list alone is still expected to fail. The tester's script gives a list, and so now ends in that refusal.

**Cost:** That refusal, also for a thief's list.

**What failed:** The first attempt was undone because `Revocation.IsFinal…` called the fleet's generation a replaced key's. Its rule was this bug: only a list that names the folder's key could vouch.
It now also accepts a generation that no device can start, if a device uses it under a later key from a key file. Under that rule, 384 histories found one true fault of the fix: with the folder's list lost,
a later key with a pending roll brought back a generation that the folder had ended. Each device now keeps what it has in that case.

Refusing only once the folder's own key had started was too little. Seed 90040 of the random histories then put an ended generation back in force (`EndedKeys.ASecondRestoreBringsNo…`).
