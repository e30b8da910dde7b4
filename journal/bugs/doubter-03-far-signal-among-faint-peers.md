# A device that was spoofed during a restart stayed sure among faint peers, or with short ranging

**Found by:** the tester `doubter`, a model. It is what [usher-01's fix](usher-01-spoofed-in-a-restart-is-sure.md) had left.

**How it showed:** One device of thirteen was down for 3 s while a liar moved its signal by 600 m. Ranging gave distances alone. It then stated a `confidence` of over 0.95 at the false place. Its bound held.

**Cause:** Most peers had to speak against the place, and two kinds had no voice. A trace showed that each is enough.

- A faint peer counted only if its own grid showed a lock. At 11 to 16 dB-Hz about three of twelve did, though all twelve had fixes.
- A peer counted only if the layout placed it. With ranging of 40 m the device had two partners, and its layout lost the other ten.

**Fix:** A peer that had a fix in the last epoch counts. A peer that ranges do not reach counts through one that they do, with the distance between their two signals added.
If that partner is spoofed, the distance is long and the peer excludes nothing, so [doubter-01](doubter-01-few-spoofed-peers-take-a-crowds-confidence.md) does not come back.

These are the fixes at the false place with a `confidence` over 0.5, of about 24 in each run, in virtual time.

| Peers, dB-Hz | Ranging, m | Before | After |
|---|---|---|---|
| 11 to 16, two seeds | 300 | 21, 24 | 0, 0 |
| 11 to 16 | 40 | 20 | 0 |
| 11 to 16, moved by 250 m | 300 | 20 | 0 |
| 25 to 30 | 40, 30, 25 | 6, 16, 12 | 0, 0, 0 |
| 8 to 13, which seldom have a fix | 300 | 23 | 23 |

On real daemons, the tester's two runs went from 21 and 15 sure fixes of 24 to none of 23. Its control and the script of doubter-01 pass.

It also mends three devices that a liar or a repeater has had from their start, in a faint crowd: 83 sure fixes in four runs became none.

**Cost:** None that we found. Twelve runs had a faint train that leaves, two riders who leave a faint crowd, or a spoofed shop. Each had as many fixes within 15 m that state under 0.05 as before. No position or bound depends on it.

**Tests:** `LikelyError.AllowsForItWithShortRanging`, which was the expected failure, and `LikelyError.AllowsForItAmongFaintPeers`.

**Left:** Peers without a fix do not know where they are, and a device whose ranges reach no peer does not know how far they stand. It is then as good as alone: `LikelyError.OpenAllowsForItAmongPeersWithoutAFix`.
