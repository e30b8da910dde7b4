# Following a braking train

All figures are from correlator signal. Waits are the median and the 90th percentile. The cuts have one stop of `life/commute`, and their skies were used in development.

## The problem

The train waited 5 and 8.5 s at its stops. We had blamed the time, which must be [read again after a tunnel](time-through-a-tunnel.md), and the [reach of a ride](../position/what-a-rides-reach-costs.md).
A trace of single riders showed that both follow from a wrong velocity.

At the busy stop nearly every rider finds the signal in its first second, at the right velocity. Its reference then keeps that velocity while the train brakes at 1.2 m/s². Beside a platform the pool's Doppler shifts show no common ride, and the ranges show the braking 2 to 3 s late.

| One rider, second after the tunnel | 2 | 3 | 4 | 5 |
|---|---|---|---|---|
| True speed, m/s | 7.5 | 6.3 | 5.1 | 3.9 |
| Its reference's | 8.6 | 8.9 | 8.3 | 5.9 |
| Log-likelihood of the pilots, summed | 26 | 23 | 18 | 22 |

On their frequency the pilots give 40 to 60 in one second, which establishes the time. Off it they give no time, and they also speak for an older ride, so the bound is 130 m.
The own carriers could have shown the error. But they were not read until after the first fix, counted only from 1.2 m/s and 4 deviations, and their acceleration was added on top of the pool's.

## What each change gains

Each row includes those above it.

| The busy stop | Sky 2 | Sky 3 |
|---|---|---|
| Before | 5, 9 | Not run |
| A find keeps its velocity over the ground, and one under 17 m/s is taken to brake at 0.9 m/s². The carriers are read from the first window on, and prevail sooner in a vehicle | 3, 7 | 5, 7 |
| Their reading is weighed against the expected velocity. Faint GPS had thrown riders 2 m/s sideways | 3, 6 | Not run |
| A rider without pilots also takes the median of its fellow riders' velocities | 4, 4 | 3, 6 |

All of this only says where to look, so no bound changed. A train that does not brake costs its riders an error of 0.9 m/s in one window.

## What is left

The empty stop stays at 4 and 5 s. Its seconds are a finder's turn, everyone's search, a window of GPS alone that gives the time, and the first window with pilots.
We knocked out the first and the third by one line each, on skies 1 and 2.

| The empty stop | Waits | Any-age rate over its first 11 s | Why it is not kept |
|---|---|---|---|
| As it is | 4, 5 | 70.0% | |
| A brief search in every epoch, in place of [turns](searching-in-turns.md) | 4, 5 | 71.5% | It searches four times as often in the tunnel |
| Pilots in the first window after a find | 4, 4.5 | 71.8% | A find can be 100 m off, where a pilot shows its side peak |

We had expected a whole second from each, and each gave a fifth of one. Finds lie 25 to 50 m off in the traces, which costs the pilots much of their power in that first window, and many riders need a second one for the time.

### Both together

They are in "Try a brief search in every epoch of a tunnel, with pilots in the first window". This is a later cut of the empty stop, over its first 12 s.

| Waits under sky | 1 | 2 | 3 | 4 | Any-age rate |
|---|---|---|---|---|---|
| As it is | 4, 4 | 4, 6 | 4, 5 | 4, 5 | 72.8% |
| Pilots in the first window | 4, 4 | 4, 5 | 4, 5 | 4, 4 | 74.8% |
| Both | 3, 4 | 4, 7 | 3, 4 | 3, 4 | 77.3% |

So together they gain the second that neither gains alone, and meet the target at this stop under three skies of four. We removed them all the same.
Searching in every epoch gives back part of [the tunnel's saving](searching-in-turns.md), for 45 s of each ride: the whole cut took 10% more CPU, with the world's included. And nothing has shown that a fix from a first window cannot rest on a pilot's side peak.
These four runs broke no bound, which is far too few to say so. The way on is to search in every epoch only once an accelerometer shows that the train brakes.
