# Devices that woke together passed their neighbours' budget

**How it showed.** Among 1,680 devices without a list, one link carried 310 kbit/s of 300 after a pause of some. It was seen once, and the scenario was not kept.

**Cause.** We found one by reading, and confirmed it on the beacons alone. We did not repeat the whole run, so it may not be the only one. A device's wait for its next beacon ran on while it was paused, so all whose
wait had ended sent one on waking. After a pause of five periods a device had also forgotten its crowd, and took the period of a lone device.

**Fix.** A pause does not count towards the wait. A device that has forgotten a crowd starts as a newcomer, whose first wait is drawn for a crowd of unknown size.

Half of the crowd is paused. The load is that of the busiest 5 s after it, over the 10 kbit/s that beacons are given. The budget's margin is 9 kbit/s.

| Devices, pause | Before | The wait alone | Both |
|---|---|---|---|
| 300, 25 s | 3.02 | 1.13 | 1.13 |
| 1,000, 20 s | 6.85 | | 1.08 |
| 200, 100 s | 1.78 | 1.73 | 1.23 |

**Test.** `RollCall.DevicesThatWakeTogetherKeepTheBeaconsWithinTheMargin`.

**Cost.** A device that wakes sends its beacon up to a period and a half later. Its messages go out at once, as before.

**A wrong guess.** We first expected the challenges to the stale datagrams of the paused. Seventy whole devices at 80 kbit/s showed only a bump of 15 kbit in the second of waking.
