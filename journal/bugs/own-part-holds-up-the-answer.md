# A very slow device had fixes alone, and none among peers

**Found by:** the hunt, as `slow_device_is_silent_among_peers`. Two devices are 120 times slower than usual.

**Cause:** we printed when each answer began and how long it took. The device had shed all that it could, and planned to answer at 0.91 s. It sent its message, and then correlated the 0.22 s of its own last part in one step, so the answer began 0.24 to 0.41 s late.
Alone the answer takes 44 ms and just fits. Among peers it takes 130 to 280 ms. The shedder's last remedy, 32 peers, is nothing to a device with ten.
We had held that less signal cannot shorten an answer. That is true, but the last of the signal delays its start.

**Tried before:** [ignoring the peers' grids, and ending the correlation at the planned time](../system/large-crowds-and-a-full-channel.md#a-slow-device-among-peers). Neither freed that step.

**Fix:** after two late answers on a processor that is 20 times slower than usual, a device that has the signal ends its window with the part that its peers get. Its answer then begins within 7 ms of its time.
The part limits a ride, so a device that only waits for a core must keep it. We first told the two apart by a step of over 0.3 s, which was wrong both ways. 360 real daemons on a swamped machine shed the part in 36% of their epochs. And with GPS alone a slow device had shorter steps, kept the part, and lost 16 fixes.

| Fixes in the last 20 s | Alone | Among peers, before | Now |
|---|---|---|---|
| Device 7 | 16 | 0 | 18 |
| Device 14 | 16 | 0 | 16 |

**Tests:** that scenario under `regressions/link`, and `LoadShedder.GivesUpTheOwnPartOnlyIfASlowProcessorMakesItsAnswersLate`.
