# A plain `certify` cut the last release's daemons off

**Found by:** the tester `archivist`, a model, who read the fix for revoked devices.

**How it showed:** In a multicast network that had once revoked an id, old daemons never used a new daemon's grid again, and nothing said so.

**Cause:** Every list that revoked anyone got message keys, which old daemons pass over.

**Fix:** Only `revoke`, `reconcile` and `migrate` add them, and say so. The upgrade steps have a row.

**Test:** `KeyUpgrade.FilesWithCountedTermsGoOn…`, on files that ef1c6463 wrote.

**Cost:** A revocation during the upgrade still cuts old daemons off from new ones' multicasts. They have no key that the revoked device lacks.

**What failed:** Making the section vital would show the problem, but old daemons would then miss the revocation.
