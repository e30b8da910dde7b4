# A roof that restarted took a replaced key's list

**Found by:** the tester `clerk`, a model.

**How it showed:** An old member list was put back, and the roof restarted. It overwrote its good copy with that list and reported no problem. Devices refused all its statements.

**Cause:** Only memory held the issuer and the revision in use. The kept copy was read only beside a damaged list.

**Fix:** The roof starts from the issuer and the revision of its copy. Beside an older revision, or a replaced key's list, it signs by the copy and reports `members_old`, as a running roof does.

**Test:** `SurveyedDaemon.TakesNoOutdatedListWhenItRestarts`, which fails without the fix.

**Cost:** None in fixes. A restart no longer makes a roof take a lower revision from the same operator's key.
