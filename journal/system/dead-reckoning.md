# Motion and acceleration from raw sensors

## The problem

A device wants east and north velocity, and phones and boards give three raw sensors. Android's heading and a plain count of steps err by 10° and 21°, and by 12% and 40%, at 68% and 95%.

## The data

The walks are from the Indoor Location Competition 2.0 (XYZ10, MIT licence, commit 8ab177c), with a phone in the hand in two malls. The constants were fitted to 78 of its longer walks. Ten others were not. They were looked at twice: at the end, and when a cure for curves failed their test.
`walks_bench` takes every leg of 8 m or more between two waypoints, whose own errors are included. The maps' north agrees with the compass within 2°, so the declination is taken as zero. Stating the true -5.5° gave a median error of -4.5°.

| Walks | Legs | Heading at 68%, 95% | Scale at 68%, 95% | Time with acceleration |
|---|---|---|---|---|
| Fitted, first mall | 277 | 9.2°, 19.3° | 8.8%, 22.5% | 89% |
| Fitted, second mall | 192 | 12.5°, 30.4° | 8.8%, 20.2% | 80% |
| **Not fitted, first mall** | 60 | **7.9°, 24.7°** | **9.3%, 30.9%** | 81% |

## The speed

No steps are counted, since a count is half a step late. The speed is a power of the vertical bounce's RMS over 0.4 s, while its frequency is that of steps. These are errors of scale on the straight legs, with Android's attitude:

| Speed goes as | At 68% | At 95% |
|---|---|---|
| A constant | 11.0% | 43% |
| The bounce to the 0.25 | 9.1% | 29% |
| **To the 0.4 or 0.5** | 8.8 to 9.0% | 23 to 25% |
| To the 0.75 | 11.0% | 29% |
| To the 0.5, times the cadence | 10.6% | 29% |

The cadence was expected to help, and did not.

## The heading

| Option | First mall, at 68% and 95% | Second |
|---|---|---|
| Android's own, on straight legs | 9.3°, 21° | 13.6°, 31° |
| The surge of each step, which needs no pose. Its mean error of 25° is taken off | 14°, 41° | 16°, 48° |
| The top edge, but the surge where the two differ by 80° (bccff49c) | 11°, 105° | 16°, 154° |
| The top edge, with the compass correcting the gyroscope in 4 s | 9.8°, 23° | 13.7°, 31° |
| In 15 s | 9.4°, 20° | 12.7°, 30° |
| In 40 s | 9.0°, 19° | 12.9°, 30° |

25 s was taken. The surge was meant for a phone in a pocket, but on over a twentieth of the legs it pointed backwards. So a walker whose phone is not held to be read states no motion. There are no real walks with a pocketed phone to do better with.

A tester then showed that a phone at rest through 8 s of a curve learnt the curve as its gyroscope's bias, and walked on 74° wrong. So stillness now teaches only the level part of the bias, and the compass teaches the rest through a Kalman filter.
Allowing it 0.7° a second from the start let steel teach it too: the first mall went from 9.0° to 9.9°, and the ten walks from 7.5° to 10.8°. It now starts narrow, and opens once the compass has disagreed by 20° for about 15 s.

## The acceleration

A calm claim rests on an error under 4.4 m/s², which is a tilt of 26°. A plain complementary filter takes any lasting acceleration for a tilt within its time constant, which would make that claim false.
So the tilt is corrected by at most 0.4° a second, and readings are given only within 10 s of a mean force that had gravity's size and lay near the vertical. Rides of 0.5 to 12 m/s² up to 200 m/s then leave errors of at most 3.04 m/s².
On the real walks, the mean over 3 s is 0.2 to 0.3 m/s² on each axis, against the 0.7 that is assumed.

## What the bounds make of it

A build of the world with deviations of 16% and 16°, which reach those errors at 95%, ran beside the ordinary one at 814364b0. Each is one audited run on the correlator signal, from a cold start.

| Scenario | Any-age rate: ordinary, and so | Fixes | Violations and false claims |
|---|---|---|---|
| `life/mall`, 60 s | 69.5%, 68.0% | 3,798 | None |
| `life/commute`, 70 s | 66.3%, 65.9% | 4,420 | None |

The layout fits each device's unsensed velocity, so it takes up such errors. That is far from a proof: no hunt has been aimed at them, and the world's own motion sensors are still the better ones.
