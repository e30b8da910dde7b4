# Revoking one signer let another's replaced bulletin back

**Found by:** the tester `janitor`, a model.

**How it showed:** Within 2 s of the spare's revocation, fixes named the floor of a bulletin that the first signer had replaced.

**Cause:** There was one mark for each kind, and a revoked signer's mark counts for nothing.

**Fix:** The newest replaced item of each signer keeps its mark, in the log and among the heads.

**Test:** `Shelves.RevokingOneSignerLetsNoReplacedItemOfAnotherBack`.

**Cost:** Up to eight more marks and heads.

**What failed:** Nothing.
