# A hurried device's message carried old ranges

**Seen.** On a noisy host the `district` had 97.4 to 99.4% good fixes, where b367a66 had 99.3 to 99.9%. Three quarters of the lost fixes had bounds of 75 to 110 m, set by `ride`, and most were in the hall of 150.

**Cause.** An answer that takes over 100 ms makes a device hurried, and it then sends its message at 0.68 s in place of 0.86. With even ranging, that message has few ranges made after the geometry's instant.
Those who did range in a burst aimed it 0.2 s too early, since they took the haste for a slow link. Each lost fix then asked the peers for more signal, so the hall also stopped sleeping.

**Fix.** A hurried device ranges in a burst, and only the link's share of the head start moves that burst.

A hall of 150 in virtual time, with `slow_cpu` at 18, on one seed. Lost are the bounds over 75 m from second 14 on, newcomers included. Without `slow_cpu` it loses 0.39%.

| Change | Lost |
|---|---|
| None | 0.91% |
| No limit on the search for rides, which was the first guess | 0.79% |
| The burst's aim alone | 0.91% |
| That, and a burst for every hurried device | 0.59% |

One venue of 180 real daemons on 8 cores of a busy machine, side by side, went from 86.2 to 95.2% good on one seed, and from 90.9 to 95.0% on another.

**Test.** `Schedule.AHurriedDeviceRangesInABurst…`.
