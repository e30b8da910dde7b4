# A jump was forgotten after 250 s down

**Found by:** the tester `bounds`, a model.

**How it showed:** A device was killed 3 s after a jump of 2 km, and started again after 253 s. Its bound broke 15 times over.

**Cause:** An old track was dropped if the signal had been unseen for under 2.5 s, which was taken to mean that it was in its place. The
last stored epoch is two seconds old.

**Fix:** No track is dropped for its age. The time down is excused only if the very last stored epoch had the signal on the track.

**Test:** `OwnSignalTest.AStoredTrackShowsAJumpAfterAnyTime`.

**Cost:** A device that is switched on over 200 m from where it was switched off raises its latch, which matters once it has met a crowd.

**What failed:** Nothing was tried and dropped.
