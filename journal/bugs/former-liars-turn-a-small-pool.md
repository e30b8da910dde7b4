# Former liars turned the layout of a small pool

**Found by** an independent tester, a model, in scenarios aimed at the narrowed bounds.

**It showed** as three false `sound_lever` claims, the worst by 1.89: the lever was 99 m off, under a claim of 52 m. No bound broke, since the level of a ride was wider. Commit 2a8cfd6a holds in the same run.

**Cause.** Eleven devices stood in a hall, and only three had disks that could take a grid. Two of those three were liars until 9.5 s. From the next window on they were sound, so the sound bounds were owed.

The rotation rests on each device's mean sky position over up to 20 s. A new position that contradicts a mean sets it aside. But the liars' means were sharp, at 3 m, and their first positions after the lie were unconfirmed finds, with deviations of 40 to 50 m.
Those contradicted nothing, so the false means went on turning the layout.

The older sound geometry allowed for a fifth of the *neighbours* having been wrong until just now, which was two. [The new one](../position/sound-premise.md) counts a fifth of the pool, which was none, or the peers that it has reason to doubt. It knew that ranges outlive a fault, but not that sky positions do.

**Fix.** A device counts as doubtful while its latest sky position is missing, or has over three times the deviation of its mean. If that is the device itself, its own signal stays in doubt as far as the strict geometry doubts it. No position and no strict bound changes.

| Sound rate in the last 7 s, seed 991, correlator signal | Before | After |
|---|---|---|
| `hard/turnstiles`, 18 s | 36.2% | 36.1% |
| `hard/slow-evening`, 24 s | 86.3% | 82.4% |

**Not built.** Setting such a mean aside in the rotation itself would also shorten the false position, which lasted for one epoch here. It would take the memory from faint crowds, whose single positions are always vague.
A mean can also still be off by up to about ten of its deviations without a contradiction. No run has shown that to matter.

**Test.** The regression `former_liars_turn_a_small_pool`, which has three false claims without the fix.
