# An estimate for the seconds without a fix

## The problem

Among working anchors, a fade left receivers and guests with no position at all. In `life/journey`, riders had none for 45 s. A map needs something to show, and that must never pass for a fix.

## The design

`device/estimate/` reads the readings and the finished output, and nothing reads it. So it cannot change a fix, a bound or the choice of anchors.

**Dead reckoning** adds the motion sensor's walk to the last fix, and carries on the ride: the fix's velocity less the walk. Its radius has the fix's, half the walk (real walks err by 21° and 40% at 95%), and all that a metro can do at 1.3 m/s² up to 30 m/s.

| Option for the ride | Verdict |
|---|---|
| The envelope's 100 m/s at once | 1 km after 10 s, which no map can use. An estimate promises 95%, not 1e-7 |
| Integrate the accelerometer | Its tilt lets in 0.7 m/s² on each axis, which is half a metro's hardest start. Not built |
| Believe a walking or resting sensor | Riders stand and walk in trains. In a tunnel nearly all are on one |
| A metro's reach (chosen) | It is pessimistic in a mall's dead corner, where the device cannot know that no train is near |

My first version took every fix as the new start. But the last fixes of a fading signal have a radius of 175 to 350 m and no velocity, and they wiped out a sharp ride. It now passes over a fix that is twice as wide as the reckoning and agrees with it, and keeps an earlier velocity that the way since then bears out.

| `life/journey` | Within the radius | Median error | Median radius |
|---|---|---|---|
| Every fix is the new start (seed 1) | 100% of 701 | 475 m | 854 m |
| As built (seeds 2, 21, 22) | 99.7%, 98.2%, 99.9% of about 715 | 235 to 244 m | 469 to 498 m |

Most of what is left is the train's gain from 10 to 20 m/s after the signal has gone.

**Anchors** give a posterior on a grid of 24 by 24 cells, refined up to twice. Each range is noisy, blocked or wild, and the reckoning is a weak prior. Least squares would be cheaper, but gives one of two mirror places beside a row of anchors with a small radius. The grid's radius takes in both.

Eight receivers and three guests stood among eight anchors on a rim of 50 m, through 50 s of fade. Each row is one seed, with receivers and then guests.

| World | First settings: 40% blocked by 9 m, wild density 0.00025 | As built: 50% by 11 m, 0.0016 | Median error in median radius, as built |
|---|---|---|---|
| Default | 100%, 100% | 100%, 100% | 2.1 in 9.6 m |
| Four anchors, 60% blocked by 12 m, noise 2 m | 91%, 85% | 96%, 99% | 4.9 in 12.3 m |
| Wi-Fi's real errors | | 99%, 100% | 11.6 in 25.7 m |
| The same on a rim of 25 m | | 100%, 100% | 5.3 in 12.4 m |
| The same with four anchors on 20 m | | 100%, 98% | 5.2 in 14.9 m |
| One anchor moved by 40 m | 78%, 66% | **83%, 69%**; on another seed 68%, 68% | 5.2 in 14.4 m |

I changed the settings once, after the second and last rows. The rows for Wi-Fi were first run after that.

## A moved anchor

A moved anchor broke the 95%. A device without a fix asks only a few anchors. A wrong place that explains them all by blocked paths then beats the true one, which needs a wild range, and the prior holds it there.
A radius that covers every leave-one-out posterior would be several times wider in the usual case. But no path makes a range too short, so fixes can expose the anchor, and three such ranges now leave it out.

| Seed | Before | With that |
|---|---|---|
| 5 | 83%, 69% | 89%, 100% |
| 11 | 68%, 68% | 99%, 80% |
| 12 | 100%, 100% | 100%, 100% |

It is still short of 95% for some devices. One that had no fix where the anchor's range was too short learns nothing, and neighbours do not tell it. Asking the anchors in turn looks like the next step.

The estimate is not kept across a restart.
