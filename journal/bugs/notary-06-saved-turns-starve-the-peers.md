# Saving turns for anchors left the peers none

**Found by:** the tester `notary`, a model. [The fix for thin links](auditor-12-anchors-on-a-thin-link.md) caused it.

**How it showed:** At 25 kbit/s with `anchors_wrong = 2`, a faint device had 0 of 20 fixes. With `anchors_wrong = 7` on a full link, anchors held no device that had peers.

**Cause:** To have a round every 3 s, a device saved every turn. And a round of eight needs a whole second of the hardware.

**Fix:** Peers keep half a turn, and their usual share while the device has no fix. They get none in the second of a round of eight. `bulletin sign` refuses more than 7.

**Test:** `Anchors.LeaveAFaintDevice…`, `Anchors.OutvoteSevenWrongOnesBesidePeers`.

**Cost:** Such a device may have a round only every 6 s or more.

**What failed:** Nothing.
