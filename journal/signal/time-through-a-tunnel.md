# Holding the time through a tunnel (rejected)

We built this, and removed it because it [named wrong epochs](../bugs/clock-05-hidden-second-in-a-tunnel.md). It is in the commits from "Let only the own signal prove a clock, keep a carrier that shows, and hold the time through a tunnel"
to "Doubt the time after every tunnel again, and rule out a hidden second without pilots". What follows is the reasoning that we had then.

**The problem.** Once the search after a loss found the signal in its first second, the time was the largest part of a rider's wait. In a trace of
`life/commute`, 19 of 25 riders had their signal and said `finding_time` for 1 to 5 s. Their pilots had vanished in the tunnel, and "pilots that showed are gone" put the time in doubt.

**Why that rule was too wide.** A step of whole milliseconds takes the pilots away and leaves GPS. A tunnel takes both. So pilots that go together with GPS are no evidence of a step.
A device with GPS alone has always kept its time through a tunnel. Its bound covers a step by a solution in which the time is free, and every device's bound has that hypothesis.

We had [rejected this on paper](../bugs/track-18-no-fix-on-leaving-a-tunnel.md), because a step that the assistance hides could make a deadline late. That objection was right, and the design answers it:

- An *outage* begins when GPS shows under 3 deviations, alone or pooled, while pilots are locked or have just gone.
- The range of the time then takes in the largest step that the assistance hides, so the deadline allows for it.
- If GPS is back for 6 epochs without the pilots, the time is in doubt, as before.
- If the assistance could hide half a period of Galileo's code, there is no outage. Galileo's pilots could return 100 ms off and confirm that.
- A code phase that has jumped by more than the oscillator can drift is still a doubt. That allowance lacked the ramp's term, which is 600 m after 45 s.

What is given up: a step of whole milliseconds in a tunnel, together with a fault of the assistance that cancels it, now lasts for up to 6 s of signal. With GPS alone it always did.

**Numbers.** Twenty-five riders at 15 to 20 dB-Hz with distances alone, at the daemon's defaults, leave a tunnel of 45 s into an empty station. A fifth of them have restarted in it. Three skies, correlator signal.

| | Median wait | 90% | Any-age rate over the 22 s around the stop |
|---|---|---|---|
| Doubt, as before (kept) | 4 s | 5 s | 80.9% |
| Outage | 3 s | 5 s | 83.1% |

The 90% are the restarted riders. They have no time to hold, and need 3 or 4 epochs for it while the train brakes. A reference has no acceleration within its window, so the pilots are off their carriers. That is not mended.

We aimed 36 audited runs at the design: steps of 1 to 100 ms inside fades of 2 to 24 s, and steps of 30 to 700 ms with a fault of the assistance of either sign. None broke a bound or a claim.

**What failed.**

- The first form began an outage only in the epoch that lost the lock. A weak lock decays for seconds, and after a fade of 6 s it was lost just as GPS returned, which raised the doubt after all. Now any epoch without GPS begins one.
- Six epochs were too few under braking: 7 of 25 riders fell back to `finding_time` at the platform. Their search of the pilots proposed the held time all along, with log-likelihood ratios of 10 to 40. An epoch with such a proposal no longer counts.
- The first form [made a deadline late](../bugs/clock-02-noise-moves-a-held-clock.md).

**Why it is gone.** We had argued from GPS alone, without checking that GPS alone was safe. It was not. We knew that a hidden step would last for some seconds, and looked only at the bound, which covers it. The epoch's name has no such cover.
Our aimed runs stopped at 700 ms, and the fault needs a whole second. A second of waiting is the price of a right epoch.
