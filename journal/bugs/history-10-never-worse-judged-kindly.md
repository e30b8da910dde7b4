# "Never worse than alone" was judged more kindly than the contract says

**Found by:** a model that reviewed the history and the pages of version 0.2.

**How it showed:** A mended scenario passed while a device without witnesses stated 10.7 km in 19 of its 51 owed seconds, against 70 m alone. Another
passed with 26 such bounds.

**Cause:** Only the median horizontal bound counted. Each device could lose twelve fixes, and any gained fix cancelled a lost one. The test of the p95
needed a run of three minutes. Any `disk` event and any reflection excused a refusal.

**Fix:** The old tests stay, and these join them. Both bounds are compared in each second in which the solo run is steady, and one second far too wide
is a breach. So is one refusal that blames the peers. Losses while the signal is steady are counted apart from gains while it is not, and small losses
add up over a venue. A p95 of three times the solo one fails in any run. A disk must be full or take a second, and a reflection must exceed the
envelope's shared excess. [sweep.md](../../docs/verification.md#never-worse-than-alone) has the rules. Open scenarios now count as expected failures.

**Test:** Seven new `NeverWorse` tests, each of which fails with the old judge.

**Cost:** `timely_by_chance` and one run of `late_links_widen_the_bound` turned out to be worse than alone, and are in `tests/verify/sweep/open/`; no fix
was tried. Single fixes refused as `unconfirmed` came and went with unrelated changes of the device, in `late_unicasts`, `resting_without_the_time` and
`slow_start_in_a_vehicle`. No committed seed shows that now, and its cause has not been mended.
The two runs draw different noise,
so a venue may still lose twelve fixes as `weak_signal`, and an edge of any event at a neighbour still counts as a change.

**What failed:** A flat limit of three times the widest solo bound of the 20 s about it raised false alarms in `slow_start_in_a_vehicle`. Its solo run
passes that limit itself, by leaps of up to 7.2 times, when a weak satellite drops out. The limit is therefore scaled by the largest leap that the
venue's solo bounds make.
