# After a ride of one second, a strong device rests on a false velocity, and may state it

**Found** while seeking a test for the known issue "No fix for 5 s or more".

**How it shows.** Twenty lone devices ride at 45 m/s for one second, and are watched for 9 s from its start. These runs have seed 1, at 182d96dd.

| Systems | dB-Hz | The ride begins | Devices that lose five fixes or more |
|---|---|---|---|
| GPS | 20 to 24 | With a window | 0 |
| GPS | 43 to 48 | With a window | 1 |
| GPS | 43 to 48 | In the middle of one | 5, of which three have no fix again |
| GPS | 48 to 52 | With a window | 0 |
| All three | 18 to 22, and 46 to 50 | With a window | 0 |

In the second run, device 2 walks but states 37 m/s, 4 s after the ride has ended. That breaks the promise `velocity`. Its bounds are 700 m or more until the run ends, and hold.
Eleven more runs of twenty devices, on seeds 1 to 6 and with both starts, stated no false velocity.

**Cause.** A search gave three more false velocities: 300 runs of twelve such devices, under other skies, with rides of 38 to 60 m/s for 1 to 9 s. In all four, the device looked for its signal at a velocity 37 to 55 m/s off.
The two to five satellites across that error kept most of their power. The others showed 15 to 30 dB too weak, on Doppler sidelobes, and their wrapped frequencies fitted by chance. A weak signal has no visible sidelobes, so it is spared.

| Design | The first case | The three others |
|---|---|---|
| The velocity must hold without any one carrier (7d508458) | Mended | All still false, since each has three sidelobes |
| **The carriers within 13 dB of the strongest, and of their own level, must give it to 3 m/s by themselves** | Mended | Mended |

A block's highest sidelobe is 13 dB down. Weaker carriers still count in the fit, and can still contradict a pool. This is a test on evidence and no proof, since the strongest carrier may itself be a sidelobe.

**Result.** 400 more runs on new seeds had no false velocity in 46,548 fixes, where the earlier rate would give four. In 60 runs at 25 to 48 dB-Hz with rides of 20 to 80 m/s, 2 of 7,611 stated velocities were lost.
A lone device with three strong satellites and otherwise faint ones now states none. That cost was not measured.

**What stays open.** The device is slow to leave the false velocity. In those 400 runs, 172 of 4,800 devices lacked a fifth of their satellites, or a fix, through their last 4 s. Their bounds held.

**Tests.** The regressions `rides/strong_signal_after_a_ride_of_one_window` and `rides/sidelobes_confirm_an_old_velocity`, which both failed before. `Open.StrongLoneDevicesSoonHaveFixesAfterARideOfOneSecond` has the lost fixes.
