# A driver's constant with a fraction passed for a distance

**Found by:** the fixer of [`pilot-03`](pilot-03-failure-constant-counts-for-anchors.md), a model, who left it as an expected failure.

**How it showed:** A driver that wrote 65.535 m for each failed exchange had it taken for a peer 131 m away.

**Cause:** The guard knew a constant by its looks: short, whole, or shared by peers. Any other number passed.

**Fix:** The guard now also asks for evidence. A distance over 5 m under the recent ones to its peer waits until a different one bears it out. So does a peer's first, once the radio has shown that it scatters by under 25 cm.

**Test:** `FailureValue.NorIsALongOneWithAFraction`, `…FirstResultForAKnownPeer`, `…FromARadioThatRoundsToHalfMetres` and `…ForAPeerThatAlwaysFails`. The inputs of the first three were seen to pass the old guard. The scripts of `pilot-03` and `latecomer-01` pass.

**Cost:** Good fixes under four skies from 8801, on correlator signal, with ranging by distances alone. A peer that comes nearer by over 5 m between two exchanges loses that range.

| | Before | A fall waits | And a first distance, as kept | Every distance waits for another within 3 m |
|---|---|---|---|---|
| `radios/distance-only`, 45 s | 97.3% | 96.3% | 96.3% | 58.2% |
| `radios/handsets`, 45 s | 19.6% | 18.6% | 16.5% | 7.1% |
| `equipment/anchors`, 60 s | 88.3% | | 87.5% | |

**What failed:** I first doubted only exact repeats. That let the first result through, and the rule for falls covers it.
The last column is the whole cure, and one rule in place of five. It was not kept: it gives a radio whose steps are coarser than its noise no range at all to a standing peer, which is the bug [`latecomer-01`](latecomer-01-coarse-radio-loses-its-true-ranges.md), and the input that it guards against is outside the envelope.
What it would have mended stays open: a peer whose exchanges have all failed, on a radio that has not scattered. A steady radio gives a true distance in the same way.
