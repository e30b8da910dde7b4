# Hosts with an old list went on serving a revoked guest

**Found by:** the tester `janitor`, a model.

**How it showed:** After 8,000 earlier revocations, three hosts dropped a revoked receiver within a second, and still served a revoked guest 37 s later.

**Cause:** Their questions named signers and neighbours, and never guests.

**Fix:** Questions name the guests that are being served too.

**Test:** `LinkNotices.AHostAsksAboutItsGuests`.

**Cost:** None in bytes.

**What failed:** Nothing.
