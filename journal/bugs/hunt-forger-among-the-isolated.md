# A small group took a fifth of those that it heard

**Found by** `canopy hunt`, on seed 598785.

**How it showed.** By beacons, three devices heard one another and a forger, while five more were cut off. They claimed that no peer was wrong: 71 false claims in 60 s.

**Cause.** Once the own signal had confirmed the pool at three deviations, the bound rested on a fifth of three.

**Fix.** Under ten listed neighbours, that confirmation narrows nothing. The bound covers the own grid's region, or the assistance's, so it rests on no count and claims none.
A fix without a pool claims none either.

**Test.** The regressions `liars/forger_among_the_isolated` and `liars/beacons_list_only_liars_nearby`, which was open.

**Cost.** It is large. On two seeds of 60 s, five devices at 15 to 20 dB-Hz went from 56 and 28% good fixes to 3 and 4%, with bounds of 95 to 200 m for 55 to 85 m. They have as many fixes.

**What failed.** With the guard that [seven riders](auditor-04-seven-riders-pass-for-a-crowd.md) now have, eight sound devices stated 10 km for good and refused a tenth of their fixes.
Seven steady voices counted as the sign of ten witnesses, and so of a crowd besides themselves. Only a passer-by is such a sign now, and a small group no longer waits for its peers to place it.
Always allowing for one wrong peer would have passed this scenario, and failed with two forgers.
