# A lone guest by unicast lost a third of its messages

**Found by:** the tester `archivist`, a model.

**How it showed:** On an idle link it heard two to five of its five hosts in a second, and over half of its bounds were 630 to 900 m.

**Cause:** A host reserved the size of its last message, and so had no room for one that was a byte longer.

**Fix:** It reserves half as much again, within the guests' share.

**Test:** `Desk.ServesALoneGuestAMessageThatIsLongerThanTheLast`.

**Cost:** Peers may leave a few unicast guests more room than those use.

**What failed:** Nothing.
