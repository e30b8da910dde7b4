# Open: a weak device that finds its signal after 10 s states 11 km for good beside silent peers

**Found by:** the tester `third`, a model.

**How it showed:** One daemon at 22 dB-Hz had twelve `--peers`, all switched off, and no signal for its first 10 s. Its bound
stayed at 11 km, also after a restart, where alone it is 55 m. At the default limits a first fix after 10 s is common at 20 dB-Hz.

**Cause:** It is the cost of [the fix for a weak signal that jumps before it is
found](journal-04-weak-signal-found-after-its-jump.md), which raises the stored latch for every late first find. A list of ten
silent neighbours counts as a crowd, since the envelope calls a neighbour in reach whatever its loss.

**Fix:** None. Ten witnesses lower the bound again, and so does a shorter list.

**Test:** `open/tunnel_on_a_thin_link` has the same latch, raised by a tunnel.

**Cost:** No usable bound for such a device. `sound_bound_h_m` stays narrow.

**What failed:** Nothing was tried. Undoing that fix would bring back covered fixes 7 times outside their bounds.
