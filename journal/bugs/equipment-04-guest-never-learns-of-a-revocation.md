# A guest never learnt of a revocation

**Found by:** the tester `equipment`, a model.

**How it showed:** A minute after a signer was revoked, all 20 of a guest's fixes still used the thief's bulletin. They erred by 177 m, and 19 broke their bound.

**Cause:** Hosts told only their listed neighbours, and a guest never sent its questions.

**Fix:** Hosts tell their guests in turn, each so seldom that a guest hears about one notice in 2 s from all. Guests ask, and hosts answer. Every question names the signers.

**Test:** `LinkNotices.TellAGuestOfARevokedSigner`.

**Cost:** A host with guests sets aside about 1% more of its link, in a network that has revoked anyone.

**What failed:** The first version failed that test by beacons, though notices arrived every 2 s. The signers were named in the first question only, so one question without an answer hid the revocation. Receivers had that fault too.
