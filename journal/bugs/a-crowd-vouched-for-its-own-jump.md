# A crowd vouched for its own jump

**Found by:** the developer `beacons`, a model, while comparing the README's row of eleven spoofed devices with its twins.

**How it showed:** Eleven devices under one liar met a crowd that made them a fifth, and erred by the whole move. These forms had no twin. Each count is of wrong covered fixes, in virtual time.

| Form | Before | After |
|---|---|---|
| They leap by 950 m in plain view, with the daemon's assistance of 3 km | 110 of 110 | 0 |
| They are moved by 950 or 1,400 m in a restart, with that assistance | 110 and 100 of 110 | 0 |
| The search after a restart is slow, as with a time limit of 2 s | 60 of 110 | 0 |
| They are moved in a tunnel or from their start, and hear ten witnesses 450 m away at 2, 30 or 60% loss | 54 to 66 of 66 | 0 |

**Causes:**

- Three comparisons with a quorum acquitted a leap, unless the assistance objected. The earlier tests all had an assistance of 300 m, which did.
- The time of a search counted as a ride at 100 m/s. So did the 2 to 5 s in which a moved signal is pulled in again, whose vague places also took the track along in steps.
- Witnesses too far away to be pooled counted for nothing.

**Fix:** 5652fe7f. `SharedJump` compares each sharp place with the last ones, whatever the track does. A step that no train can make widens the bound, and once a quorum sides with it, all peers count as wrong. It is stored with the log's state.
`SplitCrowd` doubts all peers while over a fifth lie beyond their ranges and over a fifth do not.

**Tests:** `regressions/liars/eleven_*`, `ten_under_a_liar_*` in the same folder, which were open, `SharedJumpTest.*` and `PoolByBeacons.OfLiarsCountsForNothing…`.

**Cost:** A sound crowd that rides 400 m in a tunnel of 6 s, from rest to rest, states 10 km until four fifths of the neighbours are new: `SharedJumpTest.Open…`. So does a device that restarts as a long tunnel begins.
Neither rule fired in 200 s of `life/commute`, in `life/mall` or `life/stragglers`, or on two platforms with trains.

**What failed:**

| Attempt | Result |
|---|---|
| Remember a leap only when peers acquit it | 40 of 110 stayed wrong. Vague places had made the leap a ride |
| Only cover the old place, and go on trusting the peers | The bounds held, but `by_peers` and `wrong_peers` were false |
| Take three vague places that agree for a sharp one | With GPS alone, a device without a place of its own stayed wrong. The quorum's place now stands in, and is stored |

**What is left:**

- A move that a train could have made, which is 400 m after 14 s without a signal. `open/eleven_in_a_long_tunnel*` have twins. A search that takes as long has none, since the samples differ, but the device has not kept them. Nor has a move before the device's first place.
- While all of the crowd's datagrams are lost, the inputs are the twin's, which `OpenTwin` compares up to the last wrong fix. Witnesses that are heard end it only if they are over a fifth of the listed neighbours. Fewer look like a sound crowd's wrong fifth. That doubt lapses 20 s after their last ranges.
- A device whose peers contradicted it before the jump is taken to have come back from a spoofer. Spoofed newcomers that replace the peers end the doubt too.
