# A driver's constant with a fraction passes for a distance

**Found by:** the fixer of [`pilot-03`](pilot-03-failure-constant-counts-for-anchors.md), a model, who left it as an expected failure.

**How it showed:** A driver that wrote 65.535 m for each failed exchange had it taken, every time, for a peer 131 m away.

**Cause:** The guard knew a constant by its looks: short, whole, or shared by peers. Any other number passed.

**Fix:** None was kept. Each cure harmed sound radios inside the envelope, and this input is outside it.

**Test:** The expected failure `FailureValue.OpenNorIsALongOneWithAFraction`.

**What failed:** Three cures of the first result were built. These are good fixes under four skies from 8801, on correlator signal, with ranging by distances alone.

| | Before | A fall of 5 m waits for a second distance | And so does each peer's first | Every distance waits for another within 3 m |
|---|---|---|---|---|
| `radios/distance-only`, 45 s | 97.3% | 96.3% | 96.3% | 58.2% |
| `radios/handsets`, 45 s | 19.6% | 18.6% | 16.5% | 7.1% |
| `equipment/anchors`, 60 s | 88.3% | | 87.5% | |

The middle two landed as e6540761, and were undone, because **they broke a bound inside the envelope.** A range that falls suddenly may be all that shows a ride, and older ranges then hold the rider at its old place. In `ShortRanging.ARepeatersAntennaDoesNotHideAShortRide` one of twelve seeds erred by 1.35 times its bound.
My guess that a range which is left out only widens a bound was wrong. The last cure leaves out the same ranges. Holding each first distance also left 66% of a sparse crowd pooled after 5 s, against over 95%.
That ranges lost at random could do the same is a lead, which was not followed.

The fourth cure, 46cb6ee3, left out only exact repeats, from a radio that had scattered. [It starved precise radios](vetter-01-decimetre-radio-loses-its-true-ranges.md), and was undone too.

## The fifth cure

The first of any value must count, since a ride gives the same fall. So this one judges only exact repeats for one peer, and only where a sound radio would not give them:

- a distance that is over 30 m longer has come in between, which no ride undoes to the last digit; or
- the radio has given some peer two distances under 4.5 cm apart, so its steps are finer than any radio's noise.

A value that a near one has borne out keeps that verdict for all its repeats, and so does one that has failed. That spares a driver which smooths its distances, and a radio that rounds to 0.1 m never meets the second rule.
The device also drops the first of a failed value, if it has not yet reported it.

`FailureValue.NorIsALongOneWithAFraction` was the expected failure, and passes. The simulated radio never repeats a distance, so no scenario changes, and no run with such a driver was made.
`FailureValue.OpenNorIsTheFirst…` has what is left. Only a bound that outlasts one short range would end that.
