# The CPU outside the signal path

The target was 0.3 of 2a8cfd6a's CPU outside the signal path, and the roofline is about 1.2 ms a device-second. **Signatures fell to under half in a crowd of 48. Nothing else moved much, and the whole is about 0.8.**
That ratio is from one hall in which half of the daemons ran 2a8cfd6a and took 16.8 ms. The others took 13.6, and 0.6 less where all have tags.

All figures are real processes on four Zen 5 cores of a busy machine, in one hall of 48 with the settings of `scenarios/lines.toml`, by `perf` over 25 s of tracking.
That machine's speed varies by 15%, so builds of the daemon shared one run, and took its devices in turn.

## Where it goes

| Stage | Before, ms | After | Roofline | What stands in the way |
|---|---|---|---|---|
| Signatures | 3.06 | 1.35 | 0.16 | The link has no room for more [tags](tags.md), and no kept C or C++ library checks in batches or keeps a table for each key |
| Geometry | 2.3 | The same | 0.2 | Its largest function has 0.2 ms, and is a vector kernel already |
| Fusion, the monitor and the window's bookkeeping | 2.6 | The same | 0.12 | No function has over 0.14 ms |
| Integrity | 1.0 | The same | 0.17 | The same, with 0.16 ms |
| The kernel | 1.6 | The same | 0.4 | 17 steps and two syncs a second. Sleeping and waking take 0.6 ms, datagrams 0.3 and syncs 0.2 |
| Allocation | 0.7 | The same | 0 | No caller has over 0.03 ms |
| Link | 0.7 | The same | 0.06 | The census's windows have 0.1 ms, and the rest is look-ups in cold memory |
| `libm`, the C and C++ libraries, the loop | 1.7 | The same | 0.1 | All sines together take 0.1 ms |
| The relay | 1.3 | 1.2 | 0.35 | The kernel takes about 8 µs for each datagram on loopback |

Twice the roofline is 3.1 ms with the relay, against about 13. **No local change can close that.** The samples fell in over 1,600 functions, most of which run once a second on cold caches, so the next gains must come from fewer peers, fewer steps, or stages that do not run in every epoch.

## Each change by itself

| Change | Gain, ms | Kept |
|---|---|---|
| [Tags](tags.md) | 1.3 among 48, and none from 80 | Yes |
| [Crypto++](cost-of-signatures.md#crypto) | 0.45 | Yes |
| The relay takes short turns only while a message or a ranging request is on its way | With 10 devices a machine, 2.75 to 2.31, and 244 wakeups to 160. With 48, about 0.1 | Yes |
| The mesh turns every 16 ms, and no packet lingers | With 10 devices a machine, 1.11 to 0.42, and 241 wakeups to 62 | Yes |
| Link-time optimisation | 0.3, which is within the noise | No. Every test program would have to generate all its code again |
| mimalloc 2.0, jemalloc 5.3 | 0 and 0.1 in allocation, and 1.0 and 0.6 more in the kernel | No |
| tcmalloc 2.10 | 0.25 in allocation, for 14 MB more a daemon | No |

The relay now hands a beacon or a pip over up to 20 ms late, where it was 4. Across machines, the waits can also make the first message of a burst 22 ms late, which `datagrams_late` does not wholly count. That is harsher. Between two shares on loopback, 2 datagrams of 1,690 then came late where none had, and the mesh sent a fifth more packets. Neither was measured on a real network.

## Wrong guesses

- **That allocation is slow.** A better allocator hardly helps, so most of that time is probably the first touch of cold memory.
- **That page faults matter.** A tracking daemon had none in 2 s.
- **That system calls were still unbatched.** The daemon and the relay already use `recvmmsg` and `sendmmsg`. The relay makes about 25 calls to send for each device-second, and its cost is that of each datagram.

Rings in shared memory in place of the relay's sockets would save about 1 ms. They were not built, since the daemon would then no longer pay for real datagrams.
