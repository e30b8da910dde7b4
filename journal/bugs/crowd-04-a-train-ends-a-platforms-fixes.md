# One train ended a platform's good fixes for good

**Found by** the tester `crowd`, a model.

**How it showed.** Fourteen devices with `--multicast` had 99% good fixes. A train of 66 stopped for 8 s. From then on they had none, and their bounds grew by 100 m a second.

**Cause.** A train that has left looks like one that is cut off, so a fifth of 79 might be wrong, which is all 13 peers.

**Fix.** `VouchedPool` keeps the narrowest bound that the peers gave beside the whole crowd's fifth and a wrong own signal. While the pool stays on the track of its Doppler shifts, that bound is a floor, and only a quarter of the peers count as wrong.
Each way for the platform to be wrong has its own evidence:

| The move begins | What shows it |
|---|---|
| Before the train | The train vouches only for a bound that covers it |
| Later, by a step | The pool leaves its track, and the whole fifth counts again until another crowd comes |
| Later, in small steps, without the own signal | The own signal's [check of the pool](../position/confirming-a-pool.md) |
| Later, in small steps, with it | Their sum, unless they are very slow. No witness has been there since, so the envelope does not cover it. It does if the own signal [moved while the train was there](surveyor-02-vouched-pool-creeps.md) |

No timer clears anything. The audit gets the claim `vouched_pool`, with no premise, in place of a count.

**Test.** `PassingTrain.*` and `VouchedPool.*`.

**Cost.** The step's test and the pool's check are at about three deviations. Such a platform is thus as safe as one that never saw a train, where it used to be safer and useless.

On two seeds, the platform has 94 and 89% good fixes from 50 to 90 s, and 99% without the train. The rest is the repeater's test: silent riders stay listed for one to two minutes, and may be its five.
At the daemon's defaults, on one seed each, 14 devices had 96% from about 10 s after a train of 66, and 30 had 99% after one of 200. Twelve had about 86% after trains of 50 and 100, and 94% without them.
A platform of only 30 m radius cannot prove its layout against that repeater, and mostly states 10 km until the train is forgotten.
After a train of 300, the link also takes about 12 s to hear the whole platform again.

**What failed.** At first the credit applied whenever the link had room for ten more peers. In a train of 300 it then cut a count of 45 to 21 while 84 peers were still heard. It now needs half of the places free.
We did not tie it to the pool's check, since one missed epoch ends that, and a platform would be lost again within minutes.
To forget a train sooner, we gave the calls the room of a draw that is mostly silent. That platform then recovered after 70 s, where 80 s had not been enough. But a crowd that heals found its draw more slowly, so we left it out.
