# Where a newcomer's seconds go

All figures are from correlator signal with distances alone, on skies used in development. Waits are the median and the 90th percentile.

## The problem

Shoppers in `life/mall` waited 7.7 and 10.1 s, and `stragglers` 11 and 13 s. A trace of single newcomers showed these steps.

| Step | Seconds before |
|---|---|
| Searching 3 km, until a range reaches a peer that has a fix | 2 to 3 |
| Searching 500 guesses of carrier and bit edge at the peers' place | 1 to 4, and up to 17 under 17 dB-Hz |
| Confirming the hit, and measuring the tuner's offset | 1 |
| Reading the time from the pilots. That moves the window, so its grid is not logged | 1 to 2 |
| The first window on the right time, whose fix is good | 1 |

## What we tried

| Option | Result | Verdict |
|---|---|---|
| Take the place of peers that no range has reached, if it lies within the assistance's limit. Take it from clear finders too. Search there twice as hard, for half as long | Measured only together, and with the next row. The mall's newcomers went from 7.5, 12.6 and at most 19 s to 7.0, 10.6 and 11 s. A cold train of 25 went from 13, 15 to 10, 13 under one sky, and from 8, 10 to 8, 9 under another. One cold shopper took 40 s, where the longest wait had been 17 | Kept |
| Try a clear hit at once, since without timestamps it has no followers to mislead | No second gained in three traced devices. The tuner runs the code up to 230 m off in that window, so the pilots show nothing | Built in "Search at the peers' place from their first grids, and harder", and removed in "Measure the tuner before a trial again, also without followers" |
| Search as if unaided before the first range shows that the radio has no timestamps | 16 newcomers beside 24, two skies: 7.0, 8.1 became 6.5, 8.0, and the worse sky's rate fell | Not kept. A newcomer with timestamps would pay for that search too |
| The same with six times the work, as a ceiling | 6.4, 7.4 | |

So the search no longer sets the median. Five steps of one epoch each do, after the part of a second in which the device enters. A median of 5 s needs two steps to share a window, and the front end holds only 0.3 s of samples.

## A small group's cold start

`stragglers` have their sound bounds after 8 s, and state 14 km until all turn good in the eleventh second. That is `Latecomers`: after a neighbour is first heard, up to four more may have come with it and lost every datagram.
Those could be the five devices that put a [wide repeater](../position/repeaters.md) inside the envelope. A wider crowd excludes the repeater by its signals, but a group of 30 m cannot.

With that count forced to zero, the waits over four skies fell from 11 and 11.5 s to 8.5 and 10 s. The count follows from the envelope's loss and risk, so it stays.

### Starting that count sooner

The count lasts for eight epochs after the last neighbour is first heard. In a trace, two thirds of the neighbours were heard in the first epoch and the rest in the second, since a newcomer waits up to 1.7 s before it hails the whole crowd.
We cut that wait to 0.7 s, in "Try hailing within 0.7 s of the start". Loads are the worst 5 s over the budget, in the test of the roll call alone, with one seed.

| Longest wait for a hail | 1.7 s (kept) | 0.7 s |
|---|---|---|
| `stragglers`, waits under four skies | 11, 11.5 | 10, 11 |
| Load of 2,000 that start together, at a delay of 0.3 s | 0.97 | 0.98 |
| Of 600, at 0.7 s | 0.89 | 0.97 |
| Of 2,000, at 0.7 s | 1.29 | 2.22 |

That meets the target of 10 s, and every test of the roll call passed with it, because their delays are spread. But where every datagram takes 0.7 s, the whole crowd hails before it hears anyone.
A device cannot tell that silence from a small group's. The budget is a promise and the wait is not, so the change was removed.
