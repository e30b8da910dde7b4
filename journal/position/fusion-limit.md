# Measuring the distance to the limit

**Problem.** A device's error mixes the world's own floor with everything that the device loses. Without the two apart,
work on accuracy is a guess. The expected order was alignment first, since a peer's energy is only as good as its relative
state, then Doppler, lateness and quantisation.

**The bench.** A receiver is handed true relative states, true Doppler and every grid of the whole second, and each handicap is
put back alone. It reuses the device's windows, slices and shifts, so the handicaps are the real ones, and alignment is the real
neighbourhood solver on real ranging. Its estimator is its own: the likeliest position over all slices, with no tests. A loss is
given in dB, as the drop in C/N0 that makes the truth-fed receiver as bad.

**The expected order was wrong.** With 60 devices at 10 to 15 dB-Hz, on the first whole device:

| Handicap | Loss |
|---|---|
| Lateness: 860 ms of each second, and 2% of grids lost | 0.37 dB |
| Alignment | 0.12 dB |
| The device's estimator | 0.07 dB |
| Quantisation to 4 bits | 0.0 dB |
| The whole device | 0.32 dB |

Alignment errors of a metre or two vanish beside 25 m of noise in one device's code phase, and they average over peers. Alignment
led only at 15 to 20 dB-Hz (0.45 dB), where the error is near its floor and a dB is worth little. So nothing in noncoherent fusion
was worth tuning. What was left lay elsewhere: coherent integration, cold start below 5 dB-Hz, and the 62 or so peers that the link
carries, which put 200 devices 3 dB from their limit.

**Three ways in which the bench misled.**

- *A handicap that helped.* Wrong Doppler came out at -0.45 dB, and at -0.49 dB in another case on new seeds. The drawn noise is
  keyed by the replica's 25 Hz bin, so a shifted replica sometimes got other noise, and the runs were no longer paired. With one bin
  for both runs the second set of seeds gave +0.18, +0.02 and +0.05 dB at the three levels. That row now uses one bin. The rows for the
  whole device cannot be paired that way, and scatter by a few tenths of a dB.
- *A rival that won at 5 dB-Hz.* Pooling solo code phases gave a median of 32 m with 20 devices, where pooling signal gave 41 m. A weak
  slice's highest point is noise, spread evenly about the middle of the slice, so the rival mostly hands back its aim, and the bench
  aims 25 m from the truth. It made up only 52% of that miss, against 97%. With the aim on the truth it would have looked better still. The
  table now shows that share, and the aim is always off.
- *A limit that the device beat.* Once the device wiped off data bits it was 1 dB better than the noncoherent limit at 10 to 15 dB-Hz. A second
  limit is handed the true bits. It showed 1.2 dB still to gain there, and 3.6 dB at 5 to 10 dB-Hz.

**Making the rival fair.** It gets the same ranging, aim and solver, and every peak, however weak. Its outliers are weighed by Student's t.
With 60 devices at 10 to 15 dB-Hz its median was 6.4 m with 100 degrees of freedom, 5.6 m with 10, and 5.2 m with 3 or 1, against 5.1 m for
pooled signal. It has 2. A plain weighted mean would have been an easy opponent. The surprise is how little is left: once a device is
told where to look, its own peak is nearly as good as its slice down to about 12 dB-Hz. Pooled signal earns its bytes below that, and in
finding and keeping the aim, which a device alone cannot do at 10 to 15 dB-Hz.

**Peak loss is the wrong alarm for power sums.** A tenth of the peers 150 m off cost the joint peak 0.14 dB, and the gate made that *worse*,
0.24 dB, since it removes their energy. The harm is the peak's place: the median error went from 2.9 m to 10.9 m, and the gate brought it back
to 2.9 m. It does not shrink with more peers. At 10 to 15 dB-Hz one epoch's slices cannot convict a single peer, and the gate caught 46%.
