# After small losses of samples, a pooling device served its fixes late for good

**Found by** the tester `record`, a model.

**How it showed.** Each loss of 16 ms made a live device 16 ms later. After seven, it stated a deadline of 355 ms, and 29 of 55 fixes were late.

**Cause.** A loss under 20 ms sets the count of the samples back against the ranging's timestamps. The peers' pilots kept showing the time through those timestamps. That renewed
the date of the evidence, so the host forgot the step that it had rightly taken off the deadline.

**Fix.** As for [record-05](record-05-offset-timestamps-give-a-wrong-time.md), which is the same state. The date that the host is given is now also that of the own signal or the
request that ties the timestamps to the samples.

**Tests.** Those of record-05. In the report's run, none of 50 fixes is late, and the latest deadline is 244 ms.

**Cost.** The device loses one or two fixes when it finds its own time, and then pools by distances.
