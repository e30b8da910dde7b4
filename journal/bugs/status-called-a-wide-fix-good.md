# The status called a wide fix good

**Seen.** Hand-started daemons on a busy machine said `has_good_fix` 1 and `bound_cause` `narrow` beside bounds of 81 to 219 m, in 4 of one run's 1,778 answers and 1 of another's 1,691.
The audit's `status_says_why` found it. The output lines were right.

**Cause.** A device that is short of CPU computes its answer early, and holds it until its second has ended. Meanwhile its health gave the cause of that answer, beside the bound of the output before.

**Fix.** The health takes the cause when the output leaves.

**Test.** The handset of `overload_test.cpp` now holds the cause against the latest output after every step. Without the fix, `Overload.DevicesThatAreBehindTakeTurnsToSearch` fails at six steps.
A lone strong device under fades did not show the bug.

**Left.** `repeater_test`, `anchors` and `all_clear` are still read live, so they can be an epoch ahead for the same moment. None says whether a fix is good.
