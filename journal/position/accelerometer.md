# An accelerometer that remembers nothing

All figures are from correlator outputs in virtual time. Peers' readings were [later put on the wire](calm.md).

## The problem

Every bound allows for a vehicle that starts at 100 m/s. A trial with the ride's reach set to 3 m had taken a station with offset tuners from 65 to 79% good fixes, so an accelerometer promised a sixth of all seconds.

## The world's model

The model gives a bias of 0.1 m/s² and a tilt that drifts by 0.1 degrees a second, and does not say for how long. A constant drift would turn the sensor on its side in a quarter of an hour, which no attitude filter allows.
So the drift changes direction over a minute, and the tilt is then 3.8 degrees, or 0.65 m/s². The bound rests on that reading, and the manual asks it of the hardware. I added what a real sensor also has:
the compass's error, a scale error, noise and a full scale of 16 g. A start at once thus saturates it.

## The options

An accelerometer cannot tell rest from a steady 100 m/s. Each design must get the velocity from somewhere else.

| Velocity from | Verdict |
|---|---|
| Nowhere. It only shows that any ride is *older* than the window, and the tests for those apply | Chosen ("Bound a ride within the window by the accelerometer"). It keeps no state between windows, holds under a moved signal, and is a minimum with the old reach. |
| An earlier window's Doppler shifts, carried forward | Not built. It would bridge about 8 s of fade. But a repeater's signal says "at rest" on a train, and the false velocity would outlive the repeater. |
| Two earlier fixes and their bounds | Not built. An earlier fix may have been outside the envelope, and this one would inherit its error. |
| Peers' readings on the wire | Not built. They could shorten only the peers' reach, which is usually 10 to 30 m, and a wrong peer could forge them. |

A longer felt time gains little on paper. At 6.3 deviations the sensor errs by 4.4 m/s², so each further second adds about as much speed as the longer baseline takes from the ranges' limit.

Nor does it bridge a tunnel. The estimate of 40 s was for one deviation. At the bound's risk, the 400 m that raise the latch are used up in about 11 s, or 20 s with a tilt that was calibrated before.
For the search after 45 s it would shrink the radius from 3 km to about 1 km, but most riders already have a fix in their second epoch.

## What it gains

| Scenario | Skies | Any-age rate, without and with | Sound rate |
|---|---|---|---|
| `life/commute` | 2 | 86.03, 86.13% | 90.04, 90.16% |
| `life/mall` | 2 | 76.16, 76.19% | 79.91, 79.95% |
| `life/station` | 4 | 91.18, 91.37% | 91.61, 91.80% |
| `life/stragglers` | 4 | 90.65, 90.68% | 93.50, 93.58% |
| `life/weak-start`, first 50 s | 2 | 62.95, 63.60% | 63.52, 64.69% |
| `abyss`, first 60 s | 2 | 13.12, 14.33% | 54.20, 71.99% |

These count from second 0, at 132698ff and ec83a6de. The sixth was not there to be had: [it came from devices that had not found their own carrier](what-a-rides-reach-costs.md).

## Checks

84 random scenarios had faint or deaf riders with accelerometers, at up to 100 m/s and 18 m/s². No bound and no ride's claim was false. In the first 60, with 34,000 fixes, the worst ratios were 0.41 for `felt_ride`, 0.85 for `own_ride` and
0.70 for `pool_ride`. Two of them showed [a false velocity](../bugs/rides-01-deaf-device-states-the-pools-velocity.md), and one a deadline that was 0.8 ms late. Both faults were there without an accelerometer too.
`canopy hunt --threats felt_ride` ran only five scenarios, which found nothing.
