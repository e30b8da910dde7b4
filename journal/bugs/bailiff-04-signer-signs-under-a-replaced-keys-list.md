# The signer replaced a good bulletin with a dead one, beside a replaced key's list

**Found by:** the tester `bailiff`, a model.

**How it showed:** The signer had its new key file, and the earlier list came back. It signed under the ended generation and exited with 0. A device had no fix, and 14 with the new list.

**Cause:** It asked only whether the list had a key that the key file lacked, and never the reverse.

**Fix:** If the key file's newest operator's key has not signed the list, the signer says so and exits with 1. If the last bulletin has a generation that this list does not know, it writes nothing and exits with 2.

**Test:** `Bulletins.ASignerWhoseListLacksItsNewOperatorsKeyFails`.

**Cost:** A key file that arrives before its list gives exit code 1 until the list comes, though those bulletins are written and good. The key file does not say when the roll is.

**What failed:** Verifying the last bulletin under the list showed nothing, since around a roll it is signed under both generations.
