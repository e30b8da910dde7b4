# A lone device gives one wrong fix as it meets its first crowd (open)

**Found by:** the developer `track`, a model.

**How it shows:** A lone device's signal jumps before it is first found. A crowd of eleven then comes into reach at once, and the next fix is covered and 2.7 times outside its bound.

**Cause:** A device that has never had ten neighbours takes its solo bound, whatever its latch. Its list is up to 2 s old, and the crowd's first datagram can take longer.

**Fix:** None. No input differs from those of a sound lone device with a late start, until after that fix is due.

**Test:** `open/lone_device_under_a_liar_meets_its_first_crowd.toml`.

**What failed:** On paper, opening the hypothesis for every latched device. That is true, but each receiver that has ever lost its signal for 4 s would state 10 km for good, with no neighbour ever in reach. A list that is at most a second old would close the gap.
