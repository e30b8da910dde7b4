# Searching around the last fix

**Problem.** A train leaves its tunnel kilometres from its last fix, and is still braking. Riders searched around their assistance, as if cold.
In `life/commute` they waited 11 s at a stop, and 27 s at the 90th percentile. On a [long line](../bugs/search-01-long-line.md) they never found the signal again.

**Decision.** After a loss or a restart, a device searches around its last fix. That fix gives the bit edges and the tuner's offset, and the trend of the drift gives the carrier.
The radius grows by 35 m a second. One round in eight is still cold, in case the clock has stepped.

| Option for the velocity | Verdict |
|---|---|
| Wait until the train stands | It loses the seconds of braking. |
| Integrate the accelerometer | It drifted by 260 m and 17 m/s. |
| Scan each velocity anew | The scans are the cost, and there are 22 velocities for each carrier. |
| **Share the scans** | A velocity only gives each satellite another Doppler shift. So 10 to 14 scans serve all. |

In a cut of the train with restarts, 20 to 25 of 25 riders find the signal in its first second.

## Results

These come from `canopy plan --signal correlator --no-solo --skies 4`. No run had a violation.

| Figure | Before | Goal | After | Commit |
|---|---|---|---|---|
| `commute`: the train's waits, median and 90th percentile | 11, 27 s | 3, 5 s | 4, 8 s | a13cd83c |
| `commute`: any-age rate from 30 s | 69% | 88% | 88.5%, and 82.7% under the worst sky | a13cd83c |
| `late-night`: the riders' sound rate from 100 s | 50% | 75% | 65.3% | 8ba12400 |

**Both commits still [held the time through a tunnel](time-through-a-tunnel.md), which was later removed.** Both are also older than the roll call.
Only the cut of the train was measured without the held time, at c80d654e. Under four skies its waits at one stop are 3, 4; 4, 5; 4, 5; and 3, 5 s. Those skies were also used in development.

## Where the other seconds go

- A rider who has restarted needs 3 or 4 epochs for the time while the train brakes.
- At one empty stop, the geometry's term kept the bounds wide.
- In `late-night` the fixes come 3 s after the tunnel, and the geometry's term keeps them from being good.

## Cost

In a tunnel, a rider with distances alone spent 35 to 45 ms of CPU a second, and 16 before. That was measured before cold rounds were cut to one in eight,
and before the [decimator](../bugs/search-05-decimator-repeats-its-frames.md) was mended.
