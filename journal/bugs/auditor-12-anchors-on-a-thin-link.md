# Anchors gave nothing on a link of 30 kbit/s

**Found by:** the tester `auditor`, a model.

**How it showed:** Among six sound anchors, all 20 fixes of a faint device were 300 m off, with bounds down to 153 m. At 40 kbit/s the anchors set every bound.

**Cause:** Such a link has two turns of ranging a second, and the peers kept one. A round of one anchor can never outvote a wrong one. A large `anchors_wrong`, few sessions, or nearer anchors that were silent or of another list had the same effect.
And after four seconds without a usable round, the device fell back on its narrow bound, though the anchors had just shown its signal to be moved. At 60% loss that is the usual case.

**Fix:** The device saves up turns until they make a round that counts, and puts enough answering anchors of one list first. A round that has shown a moved signal holds, with the fastest ride since, until a fresh one agrees.

**Test:** `Anchors.HoldASpoofedGroupOnAnyWitnessesLink`, with 2 and 60% loss, and one and three wrong anchors.

**Cost:** At 30 kbit/s, a device that must state the anchors' level has a round only every other second, and its bound is 100 m wider in between. A device whose spoofing ends out of the anchors' reach keeps a growing bound for up to 98 s.

**What failed:** Nothing was built before this. Ranges of different seconds cannot be joined, since other anchors may be wrong in each. A move that is too small to prove still gets the plain bound while no round succeeds, as it does among dead anchors.
