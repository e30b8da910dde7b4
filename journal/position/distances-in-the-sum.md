# Summing peers whose clocks are unknown

## The problem

With distances alone, a device knows where a peer is but not what its clock reads, so it cannot shift the peer's slices along the code axis.

## Options

| Option | For | Against |
|---|---|---|
| Fit each peer's clock in the sum, as first planned | Follows a peer whose clock is off | A fit for each peer in each epoch, which lines noise up into peaks unless each satellite is left out of its own fit |
| Take each peer's own estimate as right, and count 5 m of scatter | No fit, so nothing can make a peak | A peer whose clock is far off is lost until it has steered back |

A peer's clock error is the same on all its satellites, so it goes into the sum's clock and not its position. It costs only as far as
it blurs the peak, and 5 m is little against a peak 95 m wide. We built the second and would have built the first if it fell short. It did
not. Two skies of 60 s, correlator signal, on the bound of that day:

| `station` | Median error, m | Median bound, m | Code p95, m |
|---|---|---|---|
| Three systems, timestamps | 2.2 | 43.1 | 11.5 |
| Three systems, distances | 2.5 | 42.9 | 11.7 |
| GPS, timestamps | 3.2 | 55.8 | 11.4 |
| GPS, distances | 3.9 | 56.6 | 11.1 |

The sum's clock is then the mean of the peers' errors, and a device that steered by it would never correct its own. So it reads its clock
from the grids on its own time scale, at the pooled position, with a prior that a grid of noise cannot move.

What was lost was elsewhere: 4.5% of the seconds in `station`, and 41% in `deep`, had no line at all, because each device must find
its own clock by a search that peers could no longer spare it.

## One hole

The claim that a clock error goes into the sum's clock holds only while every device is in every satellite's sum. A device with a false lock, 360 m off in
height and clock, took its peer's sound timestamps for foreign ones. Its own slices then held some satellites and the peer's held others, on two
clocks, and the fix was 1.09 times its bound off. So a peer without a known clock is now summed on all its satellites or on none.
