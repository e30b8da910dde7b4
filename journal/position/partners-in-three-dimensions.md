# Partners in three dimensions

## The problem

A radio with few sessions [invites near peers](few-sessions.md), by their distance in the flat layout. In a tower the nearest by that distance stand overhead.
They are often out of reach, and a steep range says little of a horizontal place. In `hard/tall-library` errors were 4 m, and other layouts or loose ranges kept half of the sound bounds over 75 m.

## What was tried

The sound rate of `hard/tall-library` from 16 to 40 s, on correlator signal. The good-fix rate was under 1.2% in every run.

| A peer's distance is taken as | Seeds 301 to 303 | Seeds 304 to 306 | Mean gain on 304 to 306 |
|---|---|---|---|
| The flat one | 62, 49, 53 | 52, 33, 63 | |
| The slant one | 65, 53, 60 | 43, 44, 69 | 2.7 |
| The slant one, with the height doubled | 67, 59, 56 | 53, 40, 72 | 5.4 |
| **The slant one, over the squared cosine of the slope** | | 56, 42, 71 | 6.8 |

Three seeds cannot rank the last two. The last was chosen because it follows from what a range tells, and never takes a peer in reach for one beyond it.

## Partners that are close on the ring (rejected)

A range serves only those who hear both of its ends, and in a large crowd each device hears an arc of the ring. So a trial multiplied a peer's worth by the share of this device's arc that it also covers, to a power *k*.
That needs no count of the crowd, since the share is 1 where all hear all.

| Sound rate on eight sessions, correlator signal | Without | *k* = 4 | *k* = 10 |
|---|---|---|---|
| 72 devices on 90 kbit/s, ranging to 45 m, seeds 301 and 302, from 16 to 26 s | 95.8, 96.9 | 91.8, 96.7 | 91.0, 93.5 |
| 130 devices on 80 kbit/s, of which a fix has 21, ranging to 70 m, seed 301, from 14 to 24 s | 95.5 | 96.2 | 95.5 |

No fix was good by the strict bound. Since [the sound bound has its own geometry](sound-premise.md), such crowds leave little to gain, and near partners matter more. Crowds of many hundreds, and large towers, were not tried.

## A test that had passed by luck

`FewPartners.ANewcomerIsPlacedWithinSeconds` has two floors, and wanted a median geometry's bound under 45 m on one seed. That went from 24 to 54 m.
Over 24 seeds the mean fell from 54 to 48 m, and 12 of them had missed the limit before. The test now judges the mean of eight seeds against the 59 m that they had, and keeps 45 m as an open goal.
With peers asked in turn, which is the fault that it was written for, that mean is 112 m.
