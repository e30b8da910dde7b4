# A ride that is older than the window

All figures are from correlator outputs in virtual time.

## The problem

The independent hunt left two false claims, and 70,000 more aimed fixes found a third. All three had a vehicle at a steady 100 m/s, and no ride that began
in the window. The tests had been built for a ride's start, and took for granted that all was right before it.

| False claim | What the printed internals showed |
|---|---|
| `own_ride`, 57 m against 46 | The reference was wrong by 112 m/s, and its clock rate was wrong to match. Three strong satellites that closed at one speed stayed in their cells. The test expected those across the way to stay, so it took them for proof. |
| `pool_ride`, 65 m against 44 | Five GPS satellites at 40 to 52 dB-Hz showed on Doppler sidelobes at 17 to 21 dB-Hz. After four seconds that was their usual power, so the pool had lost nothing. |
| `ride`, 38 m against 32 | A passer's place was fitted to two ranges from 0.35 s after the signal. A later range counted as no time at all, which is true only of a place that was right before. |

## The choice

An older ride is tested beside every error of the clock rate, in the own window and in the pool alike ([the manual](../../docs/derivations.md#rides) has the rule).
A range from after the signal pays for the time back, if either place is new.

Each honest test cost good fixes at first, on one seed of 80 and 100 s:

| Variant | `deep` | `abyss` |
|---|---|---|
| Before | 98.98% | 43.9% |
| Every later range pays, and every window has a free clock rate | 97.96% | 42.5% |
| Only the ranges of a new place pay | 98.23% | 43.8% |
| That, with twice as many clock rates | 98.17% | 43.8% |
| That, with the clock rate taken from the pool where timestamps tie it (chosen) | 98.95% | 43.9% |

I had guessed that the grid of clock rates cost the evidence, but a finer one gained nothing. The cost is the worst rate itself, which removes the densest
band of satellites in place of the one across the way. A weak device cannot spare them, and its pool can.

The pool's word for the clock rate was at first taken for the whole of a window's frequency. A rider then found two satellites that closed at one speed, and took their 324 Hz for an
offset of its tuner. Its clock rate was right, so the window passed: 50 m against a claim of 23. I first blamed a reference that had been taken from the peers after the window, and
checking for that changed nothing. No peer can confirm a tuner, so a window with such an offset is tested beside every common speed.

## What is not proved

A pool whose satellites are *all* on sidelobes, with none in its cell, would look like a weak pool at rest. Only the Doppler residuals tell the two apart, and
with GPS alone they hold too little evidence for the risk. The own window sees such carriers in the quarters of its blocks. No search has produced the case.
