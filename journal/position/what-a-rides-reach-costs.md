# What a ride's reach costs in a rider's day

All figures are from correlator outputs in virtual time.

## The problem

The reach was thought to spoil a sixth of all seconds beside offset tuners. I counted the hypothesis that set each bound over 75 m, at 08e03ce5, on one seed, from 30 s on.

| Share of the seconds with signal | No fix | `geometry`, `own_signal` | `ride` |
|---|---|---|---|
| `commute`, first 220 s | 13% or more | 22% | 0.8% |
| `mall`, first 80 s | 29% | 7% | 1.6% |
| `stragglers` | 13% | 3% | 0.5% |

A trace of every fusion did show the full 100 m in many. Nearly all were of devices that had found neither their own carrier nor the time, and so gave no fix. That is how an offset tuner blinds the Doppler evidence.
Once the carrier is found, the own window leaves 13 m, as with an exact tuner.

I first blamed the layout for the 10 km that a platform stated while a train rolled in. Held against the truth, it was right to 2 m on the platform. The census had counted up to 36 of 54 neighbours as wrong.

## What is left

| Case | Why |
|---|---|
| A train brakes into a busy station | For two or three epochs the riders look at the platform's velocity, about 9 m/s from their own. Their windows date nothing, and the ranges leave 55 to 130 m. |
| A device's own signal is gone, among 40 m ranging | The ranges alone leave 60 to 80 m. |
| A device's first two epochs | It does not know the pool's usual power. |

The first matters most. With the reach set to 3 m, which is a ceiling, the train's waits at such a stop fell from 4.5 and 7 s to 2 and 3 s (median and 90%, two skies, ec83a6de).
An accelerometer left them at 4.5 and 7.5 s. The ride is older than the window, and the ranges' limit on its speed does not count for a device that the layout has just moved or given a drift.
The riders' errors are 10 to 15 m in those epochs. The way on is for a rider to find its own velocity in the first window after a tunnel. That is not built.

## What was tried

| Option | Result |
|---|---|
| Date a ride of the pool by the grids' trends alone, in a device's first epochs | Built in eb5872d4, "Date a ride of the pool by its trends in a device's first epochs", and removed. It cut the pool's reach from 100 m to about 40 m, and held in 40 aimed scenarios. But the any-age rate rose by 0.00 points in `station`, 0.00 in `mall` and 0.05 in a small crowd with churn. In those epochs the census or the ranges keep the bound wide anyway. I had expected a second or two off every wait. |
| Add the peers' reach to that of an own window that dates nothing | Not built. In the trace it gives 60 to 75 m in place of 80 to 100 m, which is still no good fix. It would also trust a faint window under a repeater. |
| Take the frequency for right if the last window was dated | Not built. It would mend a few fixes in a thousand, and would no longer cover a step of the oscillator together with a ride. |
