# One old beacon gives a lone device 10 km for good

**Found by** the tester `crowd`, a model.

**How it showed.** A member's clock was 35 s ahead, and one of its beacons reached a lone device 35 s late. That device stated 10 km from then on.

**Cause.** The beacon looks fresh, so its sender counts as a passer-by, who may be all that shows of ten witnesses.

**Not mended.** The tester suggests counting a beacon with an assisted stamp only after an echo. That was rejected by reading, and not built.
A witness counts from the start of the device's process, so it need not have the signal's time. If its one beacon arrives and the challenge or the echo is lost, the device has the same datagram as here.

**Cost today.** None: by beacons a lone device [always states 10 km](known-55-unlisted-fifth.md), with or without that beacon. So the tester's control no longer has a narrow bound either.
