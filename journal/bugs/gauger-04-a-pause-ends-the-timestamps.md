# Lost samples ended a receiver's timestamps for good

**Found by** the tester `gauger`, a model, on hand-started daemons at 518eafaf.

**Seen.** Receivers were stopped for 4.2 s, so that their radios overflowed. Seven of twelve then had `ranging_has_timestamps` 0 for good, and no fix once their own signal went, where their neighbours had one each second.

**Cause.** The daemon counts a loss by arrival times, so its count can end a few milliseconds off the radio's. The own signal shows that, and `StampOffset` sets the timestamps aside until the next break.
That is right while the signal lasts. Without it, only the timestamps can give the time.

**Fix.** A device that had the time beside such an offset, and has then been without it for 4 s, takes its timestamps up again. It is then as one that never had a signal: its requests bound the offset for the deadline.
A signal that returns shows the offset again.

**Test.** `OffsetStamps.ADeviceThatLostSamplesLivesOnItsPeersOnceItsSignalHasGone`, for losses of 3 and 0.25 ms. Without the fix, neither gives a fix in the tunnel.
The tester's script passes in two seeds. In one of them two devices had set their timestamps aside, and had fixes again 4 and 7 s into the tunnel.

**Cost.** In virtual time, with a tunnel of 20 s, the seconds without a fix from its start:

| Own signal | Loss | Before | After |
|---|---|---|---|
| 28 dB-Hz | 3 ms | 21 | 7 |
| 28 dB-Hz | 0.25 ms | 21 | 5 |
| 20 dB-Hz | 3 ms | 20 | 8 |
| 20 dB-Hz | 0.25 ms | 18 | 11 |

In the last case the narrow sound bound comes back 8 s later than it did, and the device has wide fixes in most of those seconds. Tunnels of 5 s cost no more than before.

**Left.** The offset is not taken out. While its own signal lasts, such a device still uses its timestamps only as distances, and it has no fix in a tunnel's first 5 to 9 s.
