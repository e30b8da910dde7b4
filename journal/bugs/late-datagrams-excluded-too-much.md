# Late datagrams excluded a repeater's five for too long

**Found by:** reading the census, and then writing a scenario for each of two suspicions. Both broke the bound. They are in `regressions/shared_repeaters`.

**How it showed:**

| Scenario | What happens | Covered fixes outside their bounds |
|---|---|---|
| `repeater_ends_as_the_links_turn_late` | A repeater ends 0.2 s into a window, as delays go from 0.68 to 0.85 s | 4, by up to 4.0 times. Commit 08e03ce5 has 1, by 3.2 times |
| `repeater_as_late_links_turn_lossy` | Links of 3.4 s recover under a repeater, but lose 60% | 4; one is 524 m off with a bound of 199 m |

**Cause:** The repeater test counts every neighbour that may be a witness. Two rules took one off that count wrongly.

- A late datagram excluded its sender at once, even if it was sent after the window began. A repeater needs its five only while it is on, and 0.2 s of it at 20 dB more power decide the fix.
- Late messages of any age excluded their sender while they outnumbered its timely ones. A recovered link was taken to deliver new messages faster than old ones, which a lossy one does not.

**Fix:** One invariant, in `LateSpells`. A late datagram excludes its sender from the latest time at which it can have been sent until 4 s after the earliest. A neighbour leaves the repeater test only if such spells cover the whole window.
Two datagrams may share a window, so the newest one is still of use. The three `timely_by_chance` runs keep their one breach each.

**Cost:** A delay of over about 3 s now excludes no one from that test. Seven sound devices that stand far apart on links of 3.4 s state 10 km in all 166 of their fixes after 20 s, where 24 did: `open/links_later_than_three_seconds`.
Five such links may have recovered 4 s ago and lost their 20 datagrams since. That has a chance of 4e-5, which is far over the risk of a fix.

`Latecomers`, which counts the neighbours that beacons may not have listed, had its own copy of both rules. It now uses `LateSpells` too, and two unit tests fail without that. We wrote no scenario for the copy.
