# Finding the whole milliseconds

## Problem

The code repeats each millisecond, and assistance time may be 2 s off. A device must name its epoch and meet a deadline.
Satellite motion gives the time to a few tenths of a second. The rest must come from data bits that are far too weak to decode.

## Design

Power over four 5 ms starts shows the bit edge. Changes between known bits (preamble, time of week, subframe number) score
each shift of whole bits. A device puts its own evidence, never the pooled result, in 4 bytes of its grid, so that adding
votes counts nothing twice.

## What went wrong

**Independent noise is not independent evidence.** The first version summed the peers' log-likelihood margins and took 25
as certain. One run with 2 s of doubt gave a fix 40 ms *before* its window ended: the cluster was certain of a time 220 ms
wrong. All devices see the same bits, and some words are the same on all satellites. One chance match is worth a factor
of 2, and 40 devices had counted it 40 times. Now only votes that have seen a whole subframe start at the very place that
they name add up to certainty.

**The same flaw steered.** With certainty fixed, 20 devices never started in 50 s. Nineteen followers had seen five
seconds without a subframe start, and their common chance match outvoted the finder, which was right. The cluster moved
220 ms, missed the true start, moved back and forgot. Now a device does not vote until it has seen six seconds, or its own
place confirmed. Six seeds start in 8 to 20 s.

**The least bad is not good.** On a Doppler sidelobe every shift scores badly, and the margin between them can still pass
25. That device sent lines 335 ms late. A checked vote now counts for no more than its score against random bits.

**Deadlines.** We let a `no_fix` use the lenient end of the time range, since it says nothing that could be stale. But the
promise covers every line, and lines came at 273 ms. Every line now uses the strict end of a range that rests only on the
assistance and the bits. A device that cannot tell sends nothing, and its client writes `missed`.
