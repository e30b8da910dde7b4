# With its list lost, `reconcile` believed a replaced key

**Found by:** the tester `notary`, a model, who read the first fix of `reconcile`.

**How it showed:** A misled device's record gave every device the thief's signer and generation, although `operator.key` held a later key.

**Cause:** Without a list, the folder took its first key for the one in use.

**Fix:** It takes its newest, unless the list's draft shows that a command was killed. If no file continues that key, the first generation is a lost one that nobody has, so each device keeps its own keys until the roll.

**Test:** `Reconcile.BelievesNoReplacedKeyThoughTheListIsLost` and `…TakesTheKeyOfAKilledRunForUnused…`.

**Cost:** A spare device then has no peers until the roll, and true signers that only such files name need new ids.

**What failed:** The first version left generation 0 in force. 11 of 24 sets of random histories showed that as ended keys coming back.
