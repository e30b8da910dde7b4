# Calm accelerometers limit a ride's speed

Figures are from correlator outputs in virtual time. "The small mall" is 40 devices at 15 to 21 dB-Hz within 55 m, on three floors, with ranging to 40 m and no timestamps. Its rates are any-age, from 16 s.

**Problem.** Without timestamps a ride may go at 100 m/s from the newest ranges to the fix. That is 38 m of a reach of 45 m, and a good fix can afford about 55.
[The accelerometer](accelerometer.md) excluded only a start within the window, and even widened bounds, since its branch skipped [the search of the newest ranges](newest-ranges.md).

[The derivation](../../docs/derivations.md#rides) has the rule that was kept.

## The options

| Design | Speed | Verdict |
|---|---|---|
| The own sensor alone carries an earlier speed | | Unsound. A crowd may stop at once while one rider goes on under a repeater, and feels nothing. |
| Each range between two calm devices gets its own limit, from their places in an earlier epoch, give or take 8 m | 22 m/s | The prototype. It took `life/mall` from 68 to 80%. Its 8 m had no proof: two ranges hold a place only along their lines. A forger's word also tied sound riders to one another, which took a further rule. |
| Ties at an earlier time, searched again in today's layout | | Not built. Few ranges lie near any one earlier instant, unless all devices range in rounds. |
| **Each peer gets one limit, from the partings that the ties of two epochs allow** | 35 to 40 m/s | Kept. Every term is a bound, and no device on the path need be calm or honest. |

The speed grows only as the root of the earlier partings, since a longer baseline trades them against the sensors' tilt. So the proof costs about 5 m of reach.

Two more things cost reach, and are kept since the bound would otherwise cover less.

- **A gentle ride is not rare.** The errors beside a ride get 3.3 deviations because the worst abrupt ride has a prior of 1e-6. A gentle one can attain the calm reach, so that level takes 4.5, or about 6 m more.
- **The own sky position does not count** while the own signal is in doubt. With it the small mall had 80.3% for 78.4%, but a repeater's antenna would show any rider at rest.

## What it gains

| The small mall | No accelerometers | With them | Sound rate |
|---|---|---|---|
| Seed 11, to 28 s | 65.8% | 76.2% | 94% |
| Seed 21, to 28 s | 73.4% | 87.4% | 98% |

`life/mall` itself, from 16 to 34 s on skies 6101 and 6102, goes from 67.7 to 85.0%, beside a sound rate of 95%.

Of a device's two extra searches at the limited speed, that at the fix's instant takes a usual reach from 29 to 24 m. That at the signal's seldom helps, but has taken 44 m to 19.

## What failed

**It gains nothing on a slow and lossy link.** With 35% loss and delays of 120 to 650 ms, partings are 60 to 110 m in every epoch. One over 60 m may be longer between two directions, so it limits no speed, and the limit never gets a start.
On paper, partings taken again for one second earlier would start it at 46 m/s, which still leaves no good fix.

Letting the newest ranges go first at the limited speed too gave 0.2 and 0.5 points on the two seeds. Taking the speed that 75% of the peers keep, for 90%, gave no more. Neither was kept.

The wide bounds that remain are mostly those of devices at the crowd's edge, which [can have passed their partners](ranging-for-ties.md). A speed of 35 m/s since the last round does not exclude that.

**The next step** is the tilt, which is half of the speed. It drifts by only 0.1 degrees a second, and three sightings over 20 s limit a steady acceleration to 0.6 m/s².
A device could state how far its readings have strayed from their own long mean. On paper that gives 18 m/s.

## Checks

The simulated sensor once averaged a start and a stop within one reading to nothing. Hops of 80 ms then falsified `felt_ride` by a factor of 8. It now saturates, as the hardware's contract asks of a driver.

No bound broke and no claim was false in 54 audited attacks, with 29,000 covered fixes. They had gentle, steady and opposed rides, crowds that stop, hops between readings, lifts, restarts, forged calm and steady link delays, mostly under a repeater.
`calm_ride` was judged 2,700 times, and its worst ratio was 0.32. `canopy hunt --threats calm_ride` aims at the same. Its 21 scenarios found nothing, but that says little: their venues are harsh, few bounds were narrow, and `calm_ride` was judged only 570 times.

**Left.** A limit rests on the ties of up to five earlier epochs, so it inherits any error that they had outside the envelope.
The own window's `felt` still narrows the vertical reach, though the sensor feels no lift. Nine runs with faint riders in lifts at 100 m/s, under an all-clear, came to 0.71 of a bound, which other levels set.
