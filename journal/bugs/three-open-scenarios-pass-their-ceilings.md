# Three open scenarios pass their ceilings

**Found by** the whole suite at 12137f03. All three runs of `Open.GrowsNoWorse` still fail, and no ceiling has been raised.

| Scenario | Ceiling | Now | What is known |
|---|---|---|---|
| `eleven_in_a_long_tunnel` | An error of 8.6 times the bound | 10.03 | Its 48 breaches are as many as before, and the error is still the liar's 400 m. So the wrong fix has a narrower bound. |
| `spoofed_pair_meets_a_crowd` | 3.5 | 3.62 | It has 2 breaches, as before. |
| `tunnel_on_a_thin_link` | 12 breaches, and none by the sound bound | 13, and one | Device 10 has no peer. At 41 s its sound bounds are 141 m and 621 m, set by `satellites`, against 71 m and 162 m with `--solo`. The second before has 81 m against 70. 2a8cfd6a has 71 m there. |

In the first two, any narrower bound raises the ratio of a known wrong fix. A ceiling on the error in metres, beside the same count, might be as strict, but nobody has reviewed that.
The third is not traced. Its own grid seems to have less signal for two seconds, so the changed searches and timetable are the first things to look at.
