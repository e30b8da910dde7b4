# Seven spoofed riders passed for a crowd

**Found by** the tester `auditor`, a model.

**How it showed.** With `--multicast`, a liar moved seven riders by 400 m in a tunnel. Twenty-four sound devices then came into reach, on links that lost 99.9%.
In 40 s of virtual time, 95 covered fixes were outside their bounds. Six riders kept theirs.

**Cause.** By beacons, `is_crowd` is set from six neighbours, and means "may be a crowd". `OwnSignal::may_be_edge_of_crowd` read it as "is a crowd", and dropped the small group's guard.

**Fix.** That guard stays until beacons have listed ten neighbours.

**Test.** The regression `liars/seven_riders_pass_for_a_crowd` had 46 wrong fixes, and has none.

**Cost.** Groups of seven to ten by beacons now do what smaller ones did. After a tunnel, a long restart or a late first find they state 10 km, until they meet a crowd. Their sound bounds are the same.

**What failed.** Nothing here. Eleven riders still vouch for one another, which is a row of the README's known issues.
