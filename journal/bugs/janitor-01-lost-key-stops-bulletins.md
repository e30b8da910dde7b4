# After an operator's key was lost, old devices refused the signer's bulletins

**Found by:** the tester `janitor`, a model.

**How it showed:** The signer got its new files first. Two devices that had a day left to get theirs refused its bulletins, and had no fix.

**Cause:** The new key file cannot hold the secret under the lost key, so the signer signed only for the next day's generation.

**Fix:** A signer keeps its secrets, locked, beside its key, and signs for a lost generation too. If it has no such secret, `bulletin sign` says who will refuse it and what to do.

**Test:** `Keys.ASignerGoesOnSigningUnderAKeyThatTheOperatorHasLost`.

**Cost:** One more file beside a signer's key.

**What failed:** A signer that never signed with the old key file, as in the tester's script, or whose folder is read-only, has lost that secret with the file.
