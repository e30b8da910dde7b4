# A revocation from excerpts lapsed under the operator's next key

**Found by:** the tester `locksmith`, a model.

**How it showed:** During a pending `roll --operator-key` of 0.2.0, a device learnt of a revocation from excerpts, and then got its new key file. From
the roll on it used the revoked device again.

**Cause:** It took only the excerpts of keys that its key file named, and a proof counts only against its signer's generations.

**Fix:** It also takes those of the next key, which its own list names.

**Test:** `Keys.ExcerptsFromAPendingRollOfTheOperatorsKeyHoldUnderTheNewKeyToo`. It failed before the fix, and passes with it. The reproducer and its
control name no revoked grid after the roll.

**Cost:** A second proof during such a roll. A device that hears only the old key's excerpts before its teller leaves still loses the revocation at
the roll, until it is told again. That is open, as `Keys.OpenARevocationFromTheOldKeysExcerptsAloneOutlastsTheRoll`.

**What failed:** Counting the old key's proof against the new key would let a thief of the old one revoke devices for good.

**Since then:** The excerpts are gone, with their tests. A daemon does not use such a list, and `canopy keys migrate` signs it anew (`KeyUpgrade.*`). See [Key lists in one order](../system/key-lists-in-one-order.md).
