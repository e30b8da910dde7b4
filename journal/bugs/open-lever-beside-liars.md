# False levers at a device among liars (open)

**Found by:** the hunt, as `lever_beside_liars`.

**How it showed:** Six faint liars stand in a room 48 m from a hall, and nearly every range is blocked. Sixteen claims of their levers were false, by
1 to 3% in those that were read. No bound broke.

**Cause:** Not traced. Errors of 50 to 66 m lay within 2 m of their claims, which suggests a term without slack, such as a mirror image's distance.

**Fix:** None. Other changes took the file as written to no false claim, so the cause is hidden and not mended.

**Test:** `open/lever_beside_liars_other_systems`, with 2 false claims.

**Cost:** None.

**What failed:** No fix was tried. The next step is to print `GeometryError::cause` in the failing epochs.
