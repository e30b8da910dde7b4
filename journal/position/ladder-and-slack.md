# Where the signal's part of the bound had slack

## The problem

Bounds were too wide in weak pools, on thin links and with GPS alone. We recorded the inputs of fixes on four to eight skies, and bounded them again
with one term switched off at a time. These are median horizontal bounds on correlator signal, without rides, 30 to 100 s into a run.

| Switched off | `station` | `five-riders` | `third-of-sky` | `thin-link` | `abyss` | GPS alone |
|---|---|---|---|---|---|---|
| Nothing | 28.7 m | 50.2 | 51.9 | 64.1 | 78.8 | 52.4 |
| The geometry | 19.8 | 30.8 | 40.2 | 29.0 | 71.4 | 48.5 |
| Wrong peers | 25.1 | 49.6 | 45.2 | 46.0 | 57.0 | 45.9 |
| Doubt of the venue's variance | 27.0 | 48.1 | 40.7 | 64.0 | 70.2 | 46.8 |
| The ionosphere | 28.5 | 50.1 | 51.7 | 64.1 | 78.6 | 52.3 |

So the geometry sets the small and the sampled pools, and the signal sets the weak ones and the poor skies.

## What was kept

| Change | Why it is sound | Gain |
|---|---|---|
| A ladder of four counts of wrong peers, where there were two | Each count's risk is its share over its chance | `thin-link` 60 to 71% good |
| Only the lasting part of the residuals is inflated | Noise is new in every epoch, and its variance is known | `abyss` 78.8 to 71.9 m with the next two, and 35 to 65% good. A lone device at 15 to 20 dB-Hz: 105 to 92 m |
| The exact tail of an ellipse, where a line and a circle were interpolated | It is that of a line over the root of one less the roundness | 1.5% of every bound |
| One to three standard errors on the measured scatter, where there were always three | An estimate with a relative error *r* needs *K*² *r* / 4 of them | GPS alone 52.4 to 50.7 m |
| The envelope's variance at the plain risk, where residuals are too few to help. The time takes the risk of a wrong system where there is only one | The choice does not look at the residuals | 3 to 6% of GPS bounds |

`separation_bench`, with 400,000 fixes at the edge of the envelope, gave the same tails before and after: one fix in 100,000 passes 0.78 of its
bound with GPS, and 0.70 with three systems. With the last row, one GPS fix in a million passes 0.83.

## What was not built

- **One set of wrong peers for the signal and the geometry together.** Within the geometry, one set for the lever, the rotation and the ranges gains much.
  But the signal's worst set adds only 4 to 11 m in those pools, and mostly in variance, so a shared set could win about 2 m. It would need a solution
  of the layout for each of the signal's twelve sets.
- **Noise measured by differences between epochs.** It would count a walker's echoes as noise too, and narrow more. But those echoes double and
  last as soon as the walker stops. We take 60% of the modelled noise, since the model overstates the noise of pilots by up to a third.
- **The ionosphere as a variance and not a bias.** It is worth 0.2 m horizontally, and 2 to 4 m vertically.
- **A lower cost for the unknown variance.** We thought the factor of 3 on the risk was generous. The likelihood-ratio region is left about
  1 + *K*² / √(4π ν) times as often as a known variance's, which is 3 at 25 degrees of freedom.
- **The cap of the excess path at five times its mean.** Three satellites at that cap are as likely as the bound's risk, and reach as far as the Gaussian does.

With GPS alone, two skies in sixteen stay poor, and both have eight satellites. In one, the satellites cannot tell the time from the place, and `time_step`
gives 73 m where the rest give 65. Only a reading of the data bits in every epoch would exclude that. In the other, one satellite is hardly checked by the rest. Its
level is 84 m, and 74 m even with no wrong peer, since a reflection and a wrong barometer may come together.

## Three claims that were false

**The tail of one device's echoes.** Under the worst echoes of the GPS envelope, 185,000 ranges had errors of up to 6.5 stated deviations, or 200 m.
Raising the deviation from 22 to 32 m would have widened every lone bound by half. But the large errors show in the peak's shape:

| Misfit to the ideal shape | Under 2% | 2 to 4% | 4 to 8% | 8 to 16% | More |
|---|---|---|---|---|---|
| Root mean square error | 8 m | 13 | 20 | 34 | 69 |
| Deviations that one in 10,000 passed | 2.5 | 4.0 | 4.8 | 6.6 | 7.6 |
| The same, with 4 m added for each percent | 2.5 | 4.0 | 4.5 | 4.2 | 4.0 |

A Gaussian passes 3.9 so often. The median bound there grew by 4%, and in a typical venue by 1%. Our first version took only the mean of the
noise off the misfit, and the rest of it widened weak devices by 7%. A few ranges in a million still err by over five deviations with a clean shape,
where an early echo cancels the direct path.

**Reflections in overlapping venues.** The envelope limits reflections in each venue, so a pool of two venues can have twice as many as its hypotheses
leave out. Three wrong satellites among nine would have left GPS alone without a bound. But a reflection that only some devices have makes them
disagree on that satellite, by at least as much as it moves the peak. That disagreement now widens the range. With a new pair of reflections in every
second on 40 skies, the worst error over bound fell from 0.51 to 0.45, and no other scenario changed.

**One mean share for each peer.** A device that saw a third of the sky pooled with a peer that saw the rest, and placed it 137 m wrong. The geometry allowed for that
times the peer's share of 0.71. But the peer alone gave the eastern satellites, and without timestamps the own clock had been set at the pool's place, so the fix
followed the peer wholly and broke its bound by 17%. The geometry's error now passes through the solution's gain for each satellite. That covers a misplacement which
all peers share. Peers who differ both in their skies and in their errors are still bounded by their mean shares.
