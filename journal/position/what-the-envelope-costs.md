# What the wider envelope costs, and what did not win it back

## The problem

With three systems and the old bound, `abyss` was 98% good. That bound allowed for one wrong satellite, a shared excess path of 4 m and a
barometer that is right. The derived one allows for two, 10 m and any barometer, with a fifth of the peers wrong as well, and it gave 6% in
runs of 50 s. `half-of-sky` gave 0%, and `thin-link` 61%. The errors had not changed. So we printed each part of the level, as a median
over one sky at 35 s, on correlator signal.

| Scenario | Satellites | Signal, one wrong | Two wrong | With geometry or a ride | With a fifth of the peers wrong |
|---|---|---|---|---|---|
| `station` | 30 | 12 m | 13 | 34 | 34 |
| `deep` | 30 | 19 | 21 | 47 | 47 |
| `third-of-sky` | 21 | 28 | 34 | 41 | 46 |
| `thin-link` | 30 | 15 | 17 | 62 | 74 |
| `abyss` | 30 | 43 | 49 | 73 | 93 |
| `half-of-sky` | 15 | 110 | 159 | 165 | 188 |
| `deep`, GPS alone | 11 | 43 | | 61 | 70 |

## What was tried

| Idea | Expected | Measured | Kept |
|---|---|---|---|
| Leave GPS out of the grid, for more peers | GPS holds little information, so a clear gain | `abyss`: 46 to 57 peers, and 94 to 102 m. `deep`: 47 to 56 m. `thin-link`: 18 to 22 peers, 74 to 70 m | No. Eleven more ranges are worth more, as checks and as a measure of the venue, than their information suggests. |
| Flatter weights, 1.5 times the median and not 4 | A wrong fifth would hold less of the sum | `abyss` 94 to 99 m; `deep` with GPS 70 to 74 m | No |
| Trust the barometer to 8 m | The first estimate's 54 to 67 m for half a sky | Four skies: 188, 334, 145 and 163 m became 113, 163, 110 and 80 m. The vertical level became 52 m | No. It is outside the envelope, and still over 75 m. |
| Know GPS-only time to 2 ms and not 12 | One state fewer | 70, 93 and 77 m became 71, 93 and 74 m | No |
| Gate peers on the scatter of their peaks | Forged noise would leave the sum | 38.9 to 37.5 m with five such forgers in 30, and no other change | No. It was one more test for little. |
| A better model of a stander's carrier | | `abyss` 26% to 38% over its whole 300 s; see pilot-slices.md | Yes |

Two more were only worked out. Averaging residuals over epochs would tell noise from shared excess path, and narrow `abyss` by 16 to 25% in its first
minute, but by under 8% later, when the venue is measured anyway. Counting the *start* of a peer's fault as rare, and bounding lasting ones by
their mean pull, would narrow every pooled level by about 15%. But a forger can start afresh in every epoch, so that prior would be false.

## Why it stays

Leaving out the fifth that pulls hardest moves a sum of sound peers by about 2.7 deviations, and that is also how far a real fifth can move it unseen. So
that hypothesis is tight to about one deviation in nine. With half a sky there are too few residuals to show that the venue is better than the
envelope's worst, and no height to lean on. These are the price of the envelope, and only more signal or a narrower envelope would change them.

## Wide levels on strong peaks

A level over 250 m grew by the width of an image only if some peak was weak, on the view that only noise makes false peaks. The independent hunt found
three GPS-only locks, 500 to 700 m from the truth, whose peaks were all strong and two or three of them wrong, by up to 1.6 times the bound. From that far the
true peaks are outside the images, and what is read in their place is strong too. So the growth now applies to any peaks, and to the vertical level by itself. It
touches no good fix. A fourth case, at 1.04, is a lone walker with one reflection and two echo errors of four deviations. That is the tail of the echoes
under GPS alone, and it is not fixed: covering it by the image's reach would take the deviation from 22 to 32 m, and every lone GPS bound with it.
