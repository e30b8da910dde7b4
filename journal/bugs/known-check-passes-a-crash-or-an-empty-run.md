# The checker passed a crash, and called a run sound that showed nothing

**Found by:** a model that read the checker against the contract.

**How it showed:** `canopy check` ended with "No promise was broken" after a daemon's own crash, with no fix, with no covered fix, and with grids that it could not trace. It never judged a device's velocity again once a repeater had drawn it.

**Cause:** The verdict knew only breaches and missing machines. The client writes `missed` by itself, so a device that hangs keeps every rule of the lines.

**Fix:** A crash breaks `no_crash`. A run with nothing but `missed` under an open sky breaks `some_answer`. What the records cannot show is listed as `UNCHECKED`, in the text, the JSON and the report. A velocity is owed again 3 s after the event that excused it.

**Test:** `Promises.ADaemonThatEndsByItself`, `Promises.ARunWithoutAnAnswer…`, `Promises.ARunWhollyOutside…` and `Velocity.IsOwedAgain…`.

**Cost:** None to a device.

**What failed:** The first rule failed every run with nothing but `missed`. A device that cannot find the time rightly names no epoch, as in `one_word_off` at 43 dB-Hz with six satellites, so the rule now needs eight at 35 dB-Hz.
A run with only `no_fix`, or with untraced grids, still exits with 0. The contract keeps exit code 1 for a broken promise, and it asks for refusals, for logs of only ten minutes and for small summaries.
Holding each claimed limit to every instant of its window was tried on the 24 smallest regressions in which a fault begins within a window. Three failed, with 26, 22 and 12 false claims of `no_repeater` or `wrong_peers` and no broken bound.
Their repeaters began 0.87, 0.90 and 0.66 s into the window. Peers' grids can end before that, so a fair rule needs each grid's own span, which the judge of claims lacks. It was not kept.

**Skips:** Tests that lack data or a privilege looked like passes in the summary of `./test`, which now lists them. Two regressions passed on `silent` alone, as a hang would. Each such device must now have traffic on its link at the end, which shows a hang of all but not of one.

**Still kind:** A limit that a device claims need hold at only one instant of its window, and a velocity may be 8 m/s off. Errors of confidence, Doppler and code phase are figures and fail no single run. "Never worse than alone" takes a second run, so only `sweep` and `plan` judge it.

**Ceilings:** Eight open scenarios now allow only the breaches that they have. `storm_that_looks_calm` went from 360 to 156, and `fainter_device_rides_with_a_repeaters_crowd` from 100 to 35. Such counts are not steady: the storm had 191 at ef1c6463, and 88 part of the way through this round's fixes.
