# Fusion against its limit

These results are of release 0.1.0, with GPS alone, and have not been measured again. `limit_bench` no longer has the rows with data bits.

How much pooling gains, and how far the device is from a receiver that is handed the truth. All figures here use the
[correlator-level signal](../../docs/world.md#signal) in virtual time, so they do not depend on the machine.

![Median error and availability against C/N0, for 1, 20, 60 and 200 devices, beside the truth-fed limit](fusion-limit.png)

```sh
./test                              # builds limit_bench too
tools/limit_figure.py --worlds 6    # needs python3-matplotlib, and about 90 CPU minutes
```

The script also writes [the numbers](fusion-limit.csv), and reads these from them:

| Median error | Solo needs | 60 devices need | Gain | Gain over the solo limit | Loss to the limit | Loss to the limit with data bits |
|---|---|---|---|---|---|---|
| 5 m |  | 11.9 dB-Hz |  | 17.0 dB | -0.7 dB | 2.2 dB |
| 7 m | 25.2 dB-Hz | 9.9 dB-Hz | 15.3 dB | 14.4 dB | -0.6 dB | 2.6 dB |
| 10 m | 21.7 dB-Hz | 8.7 dB-Hz | 13.1 dB | 12.3 dB | 0.1 dB | 3.8 dB |
| 12 m | 20.1 dB-Hz | 8.0 dB-Hz | 12.1 dB | 11.5 dB | 0.4 dB | 4.1 dB |
| 15 m | 18.6 dB-Hz | 7.4 dB-Hz | 11.3 dB | 10.6 dB | 0.7 dB | 4.5 dB |
| 20 m | 17.1 dB-Hz | 6.8 dB-Hz | 10.2 dB | 9.4 dB | 1.5 dB | 5.2 dB |

- Below about 7 dB-Hz fixes become rare: clusters start late, and bounds pass 250 m. A second without a fix counts as an
  infinite error, so the curves end there.
- 200 devices do little better than 60, because the link carries about 60 peers. Their limit uses all 200.
- Above 20 dB-Hz the error is that of the excess path that a venue shares, which pooling cannot average away.

## The receivers

Each world is one default venue without churn, with its own seed and sky. Fixes count from 30 to 70 s after a cold
start.

| Receiver | Is handed | Estimates by |
|---|---|---|
| The device | Nothing | All that `canopyd` does, coherent fusion included |
| Truth-fed limit | True relative states and Doppler, and every device's unrounded 20 ms power over the whole second | The likeliest position and clock over all slices. It never refuses |
| The limit with data bits | The same, and the true data bits, which it wipes off to integrate for half a second | The same |

The limits are aimed 25 m from the truth, so that they gain nothing by leaning towards the aim. Their availability is
that of the device's own tests and bounds, given their grids. The device can beat the first limit because it reads
data bits from its peers.

## Losses

`build/bin/limit_bench losses`, over 16 worlds. Each handicap is put on the truth-fed receiver alone. A loss is the
drop in C/N0, in dB, that would make that receiver as bad. Figures are good to about 0.2 dB.

| Handicap | 40 devices, 15 to 20 dB-Hz | 60, 10 to 15 | 60, 5 to 10 |
|---|---|---|---|
| Lateness: 860 ms of each second are shared, and 2% of grids are lost | 0.5 | 0.5 | 0.4 |
| Alignment: relative states from ranging and sensors | 0.6 | 0.1 | 0.0 |
| Doppler: the last second's oscillator and dead reckoning | 0.4 | 0.2 | 0.1 |
| Quantisation: 4 bits a cell | 0.3 | 0.1 | 0.0 |
| The device's gate, joint images and solver | -0.1 | 0.1 | 0.2 |
| All five | 0.8 | 0.6 | 0.7 |
| The whole device, with `--noncoherent` | 0.8 | 0.5 | 0.6 |
| The whole device | 0.8 | -0.7 | 0.6 |
| The limit with data bits | -1.3 | -2.3 | -3.1 |
| Median / p95 error of the truth-fed limit | 3.1 / 7.1 m | 4.9 / 10.5 m | 12.1 / 25.4 m |
| Median / p95 error of the whole device | 3.4 / 7.4 m | 4.5 / 9.6 m | 13.7 / 31.5 m |

## Against sharing measurements

`build/bin/limit_bench rival`. The rival shares only each device's own code phases, however weak their peaks, and
combines them with outliers weighed down. Both sides have the same ranging, solver and aim, and neither fuses
coherently. Errors are median / p95, in metres.

| C/N0, dB-Hz | Signal, 20 devices | Rival, 20 | Signal, 60 | Rival, 60 | Share of the aim's miss that the rival of 60 makes up |
|---|---|---|---|---|---|
| 2.5 to 7.5 | 42.2 / 109.9 | 32.5 / 72.8 | 22.3 / 51.3 | 20.6 / 44.8 | 54% |
| 5 to 10 | 23.0 / 54.6 | 23.2 / 53.1 | 12.9 / 28.9 | 13.4 / 30.8 | 76% |
| 7.5 to 12.5 | 13.4 / 30.0 | 14.5 / 33.3 | 7.8 / 17.3 | 8.0 / 18.3 | 92% |
| 10 to 15 | 8.5 / 18.3 | 8.9 / 20.6 | 5.1 / 11.1 | 5.2 / 11.4 | 98% |
| 15 to 20 | 4.4 / 9.3 | 4.5 / 9.7 | 3.0 / 6.3 | 3.0 / 6.4 | 100% |
| 20 to 25 | 3.1 / 6.7 | 3.1 / 6.5 | 2.4 / 5.3 | 2.4 / 5.2 | 100% |
| 25 to 30 | 2.7 / 5.9 | 2.6 / 5.7 | 2.2 / 4.9 | 2.2 / 4.8 | 100% |

| C/N0 | Which is better |
|---|---|
| 15 dB-Hz and up | Neither. Each device's own peak says all that its slice does. |
| 10 to 15 dB-Hz | Pooled signal, by up to a tenth, and by about a sixth more with coherent fusion. |
| Below 10 dB-Hz | Only pooled signal measures the position. The rival's peaks are partly noise around its aim, so its error shows how good the aim was. |

The bench gives the rival its aim. At 10 to 15 dB-Hz and below, a device alone has no fix to aim by.

## Misaligned peers

`build/bin/limit_bench gate`. A tenth of the peers are put 150 m too far east, and claim to be right. Peak loss is in
the joint image's ratio of signal to noise. Errors are medians.

| C/N0, dB-Hz | Devices | Error, all aligned | Peak loss and error, no gate | With the gate | Caught |
|---|---|---|---|---|---|
| 15 to 20 | 10 | 5.2 m | 0.13 dB, 11.8 m | 0.24 dB, 5.4 m | 98% |
| 15 to 20 | 20 | 4.0 m | 0.13 dB, 11.4 m | 0.22 dB, 4.2 m | 100% |
| 15 to 20 | 60 | 2.9 m | 0.14 dB, 10.9 m | 0.24 dB, 2.9 m | 99% |
| 15 to 20 | 200 | 2.1 m | 0.14 dB, 10.3 m | 0.23 dB, 2.2 m | 99% |
| 10 to 15 | 10 | 10.7 m | 0.12 dB, 15.7 m | 0.19 dB, 13.2 m | 35% |
| 10 to 15 | 20 | 7.9 m | 0.13 dB, 13.0 m | 0.19 dB, 9.8 m | 39% |
| 10 to 15 | 60 | 5.1 m | 0.14 dB, 11.8 m | 0.21 dB, 6.8 m | 46% |
| 10 to 15 | 200 | 3.1 m | 0.13 dB, 10.4 m | 0.20 dB, 5.0 m | 45% |

In a sum of powers, misaligned peers cost little of the peak's height. They move it, and more peers do not cure that.
The gate gives up their energy to put it back. It judges each peer by one epoch's slices, so it is weaker in weak
signal and against small errors: with 60 devices and an error of 50 m it catches 49% at 15 to 20 dB-Hz and 3% at 10 to
15 dB-Hz, and the median errors are 3.9 m and 7.2 m.
