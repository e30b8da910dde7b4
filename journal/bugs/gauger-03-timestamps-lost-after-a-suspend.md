# Timestamps are lost for good after a suspend

**Found by** the tester `gauger`, a model, on hand-started daemons at 518eafaf. **It is open.**

**Seen.** The host slept for 0.4 to 9.2 s while the radio's count ran on. All four such receivers, which had no signal of their own, wrote no further line until a restart. With a count that stood still, the fixes came back.

**Cause.** The count of the samples stands still in a suspend, so every later stamp leads its request by the sleep. `StampClock` takes a lead of over 100 ms for another clock. No answer is wrong.

**Not fixed.** Three ways were read through, and none was built.

| Way | What stands against it |
|---|---|
| Allow a lead as long as the sleep | Ranges are dated by their stamps, and peers hold a report's time against the stamps' offset. `StampOffset` places no deadline beyond 0.6 s. |
| Take the sleep off the own stamps | Peers read this radio's stamps in their own exchanges, so the two directions would disagree. |
| Move the count of the samples on, as after lost samples | It breaks the drivers whose count stands still, unless the stamps decide. That needs a way from the ranging back to the front end's clock, and is the likeliest fix. |

**Test.** `StampClock.OpenACountThatRunsOnThroughASuspendStillGivesClocks` is an expected failure.
