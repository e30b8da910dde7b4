# A newcomer's first round

All figures are from correlator signal, in a smaller `hard/quick-looks`: 12 devices stay and 10 come and go, at 13 to 22 dB-Hz, with distances alone.

## The problem

The aim for a first fix was 3 s at the median and 5 s at 90%. We printed each newcomer's rounds, and found two kinds of waste.

- A process that started more than 0.4 s into a window searched nothing until the next. One that started earlier spread its guesses over the whole window, and the first of them met samples that did not exist.
- Once beacons had listed neighbours, a newcomer took them for fellow searchers, and tried 15 of its 66 guesses. They had the signal already, and without timestamps they could not pass it on. Only their grids showed that, a second or two later.

## Options

| Option | Newcomers | Mean, s | Median, 90% |
|---|---|---|---|
| As it was, on two seeds | 51 | 3.59 | 3.3, 5.2 |
| 4.5 times the work in every device's first round | 51 | 3.18 | 3.0, 4.8 |
| 1.3 times in the first, and 4.5 in the second | 51 | 3.36 | 3.2, 4.9 |
| As it was, on three other seeds and a later main branch | 80 | 3.99 | 3.4, 5.7 |
| **The first round takes the rest of the first second, and beacons that show signal make a device search alone and hard** | 80 | 3.61 | 3.3, 5.5 |
| The same, with a hunch allowed before any peer is heard | 80 | 3.60 | 3.4, 5.5 |

The means have a standard error of about 0.15 s. The two parts of the chosen row were not measured apart.
In `life/mall`, on one seed, a first fix went from 4.4 and 6.4 s to 3.8 and 5.3, and the any-age rate from 58.6 to 60.2%. The run took the same CPU.

The second row meets the aim. But every device of a cold crowd would spend about 170 ms in the second in which its machine is [shortest of CPU](a-crowds-first-round.md). The chosen design spends that only where most neighbours say that they are not searching.
A false beacon can cost a newcomer the work of its eager rounds, and nothing else.

## What is left

The aim is missed. One newcomer in seven takes 5.4 s or more. In the traces those mostly had a hunch after their first or second round, and then needed three or four windows at it before the pilots gave the time, or lost one to a false hunch, beside which no deep round runs.
