# Recovery after a fault

## Problem

In `bad-day`, 10 of 70 events took 13 to 18 s to recover, where 5 s is the goal. The rate stayed a little over 3 points
low until the next event began. We had put that down to skies whose bounds lie near the limit of 75 m, and left it.

That was wrong. On the shipped sky only one event in 84 was slow, so we ran 16 other skies and listed, for each second, who
had no good fix and why. All runs are virtual, on the correlator signal. Errors were 2 to 8 m throughout; only bounds were wide.

| After | What the list showed | Cause |
|---|---|---|
| A strong satellite | The median bound *rose* from 40 to 61 m when the fault ended, for about 15 s | The satellite's level was a mean over six epochs, of 500 times the usual power. Its fall read as a sudden loss of power, which added 22 m. |
| Bad ranging | Bounds of 120 to 200 m, with the bias fitted to within 1 m | A device whose place has jumped is on probation, and epochs with a bias did not count towards its end. |
| A restart or isolation | The same bounds for three epochs | The first place, from two to five ranges, is poor. The second then counts as a jump. |

## Decisions

**A level stays within three times the last epoch's power.** To forget it altogether at a step was the other choice. We did
not try it, because the loss of power was then the only sign of a ride, and had to last. No satellite now weighs more than
a typical one in that sign, or twice that in the scale of sky positions. The sign has since moved to
[a least bound](../position/unseen-rides.md).

**Probation ends when peers pin the device.** That needs 20 different peers, far enough round it to show a bias to 4 m,
no rival place and few outliers. Probation exists because a wrong place can fit a few ranges, or a bias can explain one
away. Neither holds then.

| 16 skies, 224 events | Before | After (92635b9) |
|---|---|---|
| Recovery over 5 s | 9 | 0 |
| After the first kill | 3 to 4 s | 1 to 2 s |
| Good-fix rate, mean | 94.9% | 95.6% |

## Left

On one sky of eight satellites, a strong one took a hall's bound from 55 m to over 90 m for as long as it lasted. We did not
trace that. The likely cause is that other satellites near its Doppler lines are left out; cancelling its signal would keep them.

In real time, 69 of 70 events now recover within 3 s. The other is a pause on a poor sky. Paused devices need two epochs to trust their
new layout, so the first calm five seconds reach into the partition that starts 6 s after the pause ends. There, half the hall
vanishes, the rest hold too little of the remembered leverage, and the term for a faked turn takes a third of the bounds past 75 m.
Waiving that term when many peers have just gone cut the loss in the first second from 20 devices to 10. That is still over 3 points, and it
loosens the weakest guard that we have, so it was not kept.
