# The nine eased checks

A review of the bug round found nine checks that were eased with nothing in their place.

| Check | Now | Evidence |
|---|---|---|
| The judge of `witnesses` counted fewer than the envelope (18b74900) | Restored wherever the device is not sound, which is where witnesses decide its cover. A sound device's claim is still judged by the queues that its datagrams really meet | `Claims.AMovedSignalHas…` fails with the eased judge |
| `--emptied` excused a sender on no machine (18b74900) | Restored. An emptied machine's summary names all its devices, and only theirs are excused. Write a summary of an earlier version again from its folder, if such a device had left | `Machines.OneThatWasEmptiedExcuses…` fails with the eased rule |
| A device with a disputed list could lose its keys (61603fd0) | Restored. None of the 16 usual histories reaches the case, so four that do were added | Of 171 more histories, 17 reach it. One loses its keys there, and is an expected failure. Eight more fail elsewhere, as the known issues say |
| The fast twins were dropped (5652fe7f) | Restored, against the regressions that they once excused | `FastTwin` |
| The all-clear's 5% became 7% (ff1c70b0) | 5% is back, as the mean of eight seeds, beside the 7% on the old one | 0.5 to 4.7% |
| An undated sentence takes a fix back (46cb6ee3) | Kept, since the port sends one when it is too late for an epoch's date. The rule now has a test | It must be invalid, and come during the pause |
| 25 m on one seed became a median of eight (18b74900) | Not restored. That seed still has 25.9 m | The eight are held to 23 m |
| 10 s to refuse a wrong rate became 36 (10a4206b) | Not restored. Until it has gained 5 s, that rate has the inputs of a backlog that drains | `ArrivalClock.BacklogAtTheStartMayDrain…` has the same rate |
| The audit skips revoked devices' `witnesses`, and the time claims of daemons started by hand (18b74900) | Not restored. The world knows neither revocations nor those daemons' counts | No earlier run had these checks |
