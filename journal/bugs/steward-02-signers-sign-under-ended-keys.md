# Signers signed under ended keys, and said that all was well

**Found by:** the tester `steward`, a model.

**How it showed:** After a new operator's key, a signer and a roof had the new list and their old key files. Both reported success, and every device refused what they signed.

**Cause:** A signer was content with the key of any one generation.

**Fix:** One function gives the end of a key that lacks the last generation. Before it, both ask for the new file, and a bulletin states its true life. After it, they refuse to sign.

**Test:** `EndedKeys.SignNoBulletin…` and `SurveyedDaemon.AsksForItsNewKeyFile…`.

**Cost:** None.
