# A signal that moved 26 km during a restart was believed

**Found by:** the tester `bounds`, a model.

**How it showed:** With an assistance limit of 40 km, a repeater 26.5 km off began while the device was down for 252 s. The bound broke 220
times over.

**Cause:** The stored track was dropped because no search was thought to reach past 25 km. The search reaches as far as the assistance's
limit.

**Fix:** The constant is gone, together with the [rule that used it](bounds-12-jump-forgotten-after-250-s-down.md).

**Test:** `OwnSignalTest.AStoredTrackShowsAJumpAfterAnyTime`.

**Cost:** As for that rule.

**What failed:** Nothing was run and dropped. A limit derived from the search would still miss a device that rides to the antenna.
