# A peer's pilots from before a loss set a newcomer's time

**Found by:** `clocks/newcomer_after_many_hidden_steps` with three systems, after a new order of ranging requests had redrawn its noise.

**How it showed:** A device without a signal restarted beside two strong ones that silently lost 8 ms of samples in each second. It then stated 17 deadlines 6 ms late. No bound broke.
Commit 8a684e8c does the same on two seeds of 62.

**Cause:** A peer's pilots showed at its own time before a loss, and the newcomer read that time through timestamps from the other side of the loss. Pilots pin a time to a millisecond, so it then ignored its peers.
A vote already held no subframe from before a step of the count, but it still held pilots.

**Fix:** A vote states no pilots in an epoch in which the host's clock has shown the count to step. None of the 62 seeds now fails, where three did.

**Test:** That regression's run with the other systems.

**Cost:** A crowd that loses samples in every second pools no test of its pilots meanwhile. That was not measured.

**Left:** By reading, a first loss between a peer's message and the next exchange could still do it. Thirty seeds with one loss at the restart did not show that.
To allow for a hidden step until peers' pilots have shown twice would close it, and would cost every faint newcomer up to a second.
