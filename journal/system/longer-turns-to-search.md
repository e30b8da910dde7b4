# How long a turn to search lasts

**The problem.** On machines that are short of CPU, devices take turns to search, and a turn lasted three epochs. In [the metro](../testing/metro.md), some devices had no line but `missed` for three minutes,
on machines that were a third idle. Those that had had a fix missed 1% of their epochs, and those that had not were 5.5% of all eligible seconds.

Without timestamps each device must find its own code phase, then its carrier and the time. Alone on a core that takes more than three epochs at 14 to 19 dB-Hz, so we guessed that most turns ended too soon. We did not count the turns in a daemon.

**What we tried.** Turns of eight epochs, against three, with nothing else changed. Each pair has the same seed, and ran in real time on samples.

| Run | Good fixes | Missed |
|---|---|---|
| A hall of 48 on two cores, from 30 to 70 s, seed 4141 | 73.1 to 81.3% | 22.7 to 15.2% |
| Seed 4142 | 83.2 to 87.6% | 13.2 to 9.3% |
| Seed 4143 | 85.7 to 89.2% | 11.5 to 8.0% |
| The metro's lines on 32 machines, 9 devices a core, seed 4150 | 76.4 to 77.7% | 6.4 to 5.3% |
| 15 a core, seed 4151 | 49.4 to 63.1% | 26.5 to 15.1% |

The hall ran on a busy machine, and the two sides of a pair of the metro ran on different machines. At 15 a core, nine in ten newcomers had a fix after 24 s, in place of 63.
We feared that longer searches would cost the others their deadlines. There, devices that had had a fix missed 2.1%, in place of 3.8%. At 9 a core it was 0.7%, in place of 0.6%.

**Why it was taken back.** A slow device with a core of its own takes turns too, and loses its fixes while it searches. With eight (1cbbeeb3), the regression `slow_device_is_silent_among_peers` had two breaches under its other systems.

So we gave the long turn only to a device that has never known the time (30e2c61e). That passed, but six more pairs of the hall showed no gain:

| Seed | 4144 | 4145 | 4146 | 4147 | 4148 | 4149 |
|---|---|---|---|---|---|---|
| Three epochs, % good | 88.7 | 72.5 | 81.3 | 78.3 | 64.3 | 84.6 |
| Eight at a cold start | 76.5 | 80.4 | 78.4 | 65.4 | 78.7 | 84.2 |

Other work shared those cores, and the scatter is larger than the gains of the first three pairs. So those prove little, and only the pair at 15 a core stands out. Turns last three epochs, as before.
The next step is to repeat both designs on quiet cores.
