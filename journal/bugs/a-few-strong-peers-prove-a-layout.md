# A few strong peers proved a layout, and a faint crowd lost its fixes

**Found by** `LikelyError.AFewSpoofedPeersDoNotTakeAFaintCrowdsConfidence`, once the repeater test [proved more layouts](../position/odds-by-residuals.md).

**It showed** in a crowd of 13 at 8 to 12 dB-Hz, with one strong device and three strong liars. Over six seeds, fixes within 30 m fell from 963 to 548. The rest were `unconfirmed` or `bound_too_wide`.

**Cause.** Only strong devices have sharp places, and three or four can now prove a layout. Every faint peer is then set aside. Two rules had not expected that outcome.

- The fix that rests on the assistance was offered only while no layout was proven, so better evidence led to a refusal.
- Where neither the cleared peers nor all peers gave a fix, the cleared ones steered, though most of them were the liars.

**Fix.** That fix is offered whenever a repeater is possible and not shown, and it uses every grid. If the cleared peers are a minority and give no fix, all peers steer, as they do without a proof.
The first change alone gives 734 such fixes, and both give 1,057.

**Test.** That test, whose floor rises from 30 fixes to 100. It has 175, and had 26.
