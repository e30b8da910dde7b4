# A roof took a replaced key's list, if that rolled to a key of its own

**Found by:** the tester `bailiff`, a model.

**How it showed:** A list came from a copy of the old folder, in which `roll --operator-key` had been run. Devices refused it. The roof took it, overwrote its good copy, and signed under ended keys.

**Cause:** [The roof's check](clerk-02-restarted-roof-takes-an-old-list.md) looked only at the list's last issuer, which anyone can choose.

**Fix:** The list's signer is the newest key of the roof's key file that has signed it. Devices and signers now share that rule, `newest_signer`.

**Test:** `SurveyedDaemon.TakesNoListOfAReplacedKeyThatRollsToAnother`.

**Cost:** The key file is read up to three more times at each renewal, every 10 s.
