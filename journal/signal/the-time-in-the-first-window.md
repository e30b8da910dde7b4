# The time in a find's first window

All figures are from `hard/quick-looks` on correlator signal: 40 devices at 13 to 22 dB-Hz, with distances alone and tuners up to 100 Hz off.

## The problem

[A newcomer's seconds](a-newcomers-seconds.md) were one or two of search, one to confirm the hit, one to three to find the time, and one for the fix. A trace of the pilots' evidence showed why the time took so long.
A find's carrier is up to 17 Hz off, and the products of the pilots' blocks were summed only in phase. A typical first window had a log-likelihood of 4 there, and 47 at the pilots' own frequency.

## What we tried

| Step, each on top of the last | Mean first fix | Median, 90% | Newcomers |
|---|---|---|---|
| Before | 5.07 s | 5, 7 s | 76 |
| The best of nine frequencies as a further test with a third of the risk, the ephemeris' bits for every find, and no pull-in behind a near tuner | 4.53 s | 4, 6 s | 76 |
| A trial of any hit within 200 m of peers | 4.59 s | 4, 7 s | 44 |
| Galileo chooses the frequency, the clock moves without a solution, likely hits get a window, and a newcomer does not count on peers that have fixes | 3.82 s | 4, 5 s | 44 |
| A lower margin in the first round, on a main branch whose correlator lost 0.1 dB more | 4.02 s | 4, 6 s | 44 |

The means have a standard error of about 0.15 s, so the last row says nothing of its change.
On three new seeds, 73 newcomers waited 5.04 s in 2a8cfd6a and 4.22 s now, with a median and 90% of 4 and 6 s against 5 and 7. The aim was 3 and 5.

**The best of nine frequencies failed in two ways.** Its evidence could not be added over epochs, since each choice costs its logarithm, and BeiDou has only 10 to 20 of the 20.7 that it needs in one window.
And the clock did not move to a likely time until a solution had steered the carrier, which a first window seldom gives.

**Letting Galileo alone choose mends the first.** At a wrong time BeiDou's products have random signs whatever Galileo's noise is, so the choice costs nothing, and two windows add up. The thresholds are as they were.
In 9,612 wrong times at 18 to 45 dB-Hz, BeiDou's evidence passed 2, 4, 6 and 8 in 189, 18, 1 and 0, where a Gaussian would in 219, 22, 3 and 0. That tests the tail's shape, and not the risk of 1e-9 itself.
Five sums and their fifteen products give the variance at any frequency, so no prompts are kept. Without Galileo, the search is as before.

**Any hit near peers is not a likely one.** A round at their place has all its false hits there. The hit must now beat the noise of those few places.
Such a *hunch* is not announced as a find, or peers with timestamps would follow noise.

An audited hunt aimed at the time, of 21 scenarios and 13,561 fixes, found no violation and no false claim.

## What is left

The least is three seconds: search, time, fix. The first round covers two thirds of the guesses, since the device has heard no one yet, and about half of its hits are too faint for a hunch.
A deeper first round would gain about half a second, and cost every newcomer with timestamps four times the work. Behind a tuner that may be 1,200 Hz off, the pull-in still comes first.
BeiDou's evidence would about double on paper if each block were multiplied with ten before it, and not two. That needs the frequency to 1 Hz and a device at rest.
