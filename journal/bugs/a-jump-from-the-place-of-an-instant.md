# A jump was measured from the place of an instant

**Found by** a tester of 2a8cfd6a. In `twins/two_liars_solo.toml` with `--solo`, a liar of 560 m lasts 1 ms, and one of 100 m follows under a fade. The checker counted 17 wrong fixes as covered.

**One cause.** Clause (b) took the move from the signal's place a microsecond earlier, which gave 460 m. The contract measures it from where the signal lay before.

**Fix.** A place that the signal had for under 20 ms is passed over. That also gives cover: 300 m for a millisecond and then 500 m is now a jump of 500 m. Only events within 20 ms of one another are affected.

**Tests.** `Envelope.AJumpIsNotMeasuredFromThePlaceOfAnInstant`, and `JumpOfAnInstant.CoversNoFix`, whose link is too thin for witnesses.

**The other cause is open.** The scenario as written still has its 17, and so has its twin without the first liar, at 2a8cfd6a too. Clause (a) covers them: the world counts the hall's eleven as witnesses, though a solo run has no links.
A liar from second 0 likewise gives 48 covered wrong fixes, which no solo device can avoid.
Counting no witnesses in a solo run would end that, and the judge of claims already does so. But it takes the cover from other fixes, which this change was not to do. So it stands as `JumpOfAnInstant.OpenASoloRun…`.
