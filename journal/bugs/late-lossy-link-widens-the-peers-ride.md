# A late and lossy link widens the reach of the peers' ride

**Found by:** a model, while it renewed the manual's figures. No bound broke.

**How it showed:** Under skies 8801 and 8802, `neighbours/two-decks-slow-mesh` has 99.96% good fixes at b367a66, and 62.2% at 77324c60. The median bound goes from 42 to 68 m, and `ride` sets nearly every wide one.
At 3001e944 it [still had 99.7%](../position/cost-of-the-redesigns.md), under other skies.

```sh
canopy plan scenarios/neighbours/two-decks-slow-mesh.toml --first-sky 8801 --skies 2 --signal correlator --no-solo
```

**The first search:** The claim `ride` has a median of 69 m, where it had 37 m. The claims `own_ride` and `lever` have hardly changed, and the pool's power limits a ride to 31 m.
That leaves the geometry's `peers_ride_m`, from `by_signal_m` in `relative_nav/bound/ride.cpp`. Nearly all devices have some wide bounds, and the share grows through the run.

| Suspect that was knocked out | Skies | Good fixes |
|---|---|---|
| None | 2 | 62.2% |
| Devices never sleep | 2 | 66.5% |
| No peer's late start counts in `unwatched_s` | 2 | 62.2% |
| No bursts of ranging | 1 | 62.6% |
| Bursts without the head start; 0.1 s earlier | 1 | 62.9%; 63.5% |
| No bursts for a device that is only hurried | 1 | 62.0% |

Loss matters most. At cf27850f the first sky has 61.7%. With a loss of 2% in place of 12% it has 98.4%, with the usual delay 83.7%, and with the usual budget 82.6%.
I guessed that lost messages had carried the missing ranges, which was wrong.

A bisection on sky 8801 found two steps. Both mend wrong answers, and both stay.

| Commit | Good fixes |
|---|---|
| 3001e944 | 97.4% |
| Before 3e7fca8d | 99.1% |
| 3e7fca8d: [an antenna confirms no deserted place](repeater-hides-a-short-ride.md) | 87.5% |
| 33b049fd and 6decbaf1: [rides through a ring](ride-to-the-mirror-place.md) | 64.3% |
| 53363d56 | 63.2% |

**Cause:** One lost exchange counted as a silence until that partner's next turn, seconds later, and two silences are a desertion. Devices seemed deserted in 73% of the seconds, and ranges alone then tied their rides. The second step widened just that reach.

**Fix:** A silent partner is asked again at once, and [the own signal's delay](../position/own-delay.md) ties a deserted device. Two new skies went from 60.5 to 99.4%. That entry also compares `overlaps/` under one sky, and has what is left.

**Tests:** `LossyLink.LeavesAStandingCrowdItsGoodFixes`, and `Silences.*`.
