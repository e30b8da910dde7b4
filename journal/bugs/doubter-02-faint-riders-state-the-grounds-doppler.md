# Faint riders of a train stated the Doppler shifts of the ground

**Found by:** the tester `doubter`, a model. It came with the first form of [commuter-06's fix](commuter-06-doppler-of-a-leaving-train.md).

**How it showed:** Six riders at 20 m/s lost 12 dB. In 4 to 7% of their fixes all shifts were those of a standing device, up to 110 Hz off.

**Cause:** The own carriers chose the ground's velocity if it fitted better than the pool's by a loss of 2.5. Noise alone does that in 4% of the windows.

**Fix:** The ground must also fit better than noise can, and is less likely the faster the pool is. Such fixes went from 21 of 468 to none of 780.

**Test:** `FellowRider.ThatHasLostItsSignal…`.

**Cost:** Those who stay behind a train choose the ground a little less often. Their fixes with shifts over 15 Hz off rose from 22 to 25 of 211 by distances alone, and from 5 to 7 of 124 with timestamps.
