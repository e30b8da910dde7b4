# A backlog of ranging was still dated as fresh on two kinds of foreign clock

**Found by:** the tester `sensors`, a model.

**How it showed:** Results came promptly at first and then 10 s late, on a count that led the samples by 10 s or that wrapped a second after the backlog
began. They were dated 10 s too late, so riders' fixes trailed them.

**Cause:** Once the backlog matched the lead, the stamps looked fresh, and one fresh stamp made the clock the device's own. At a wrap the age that
was carried over was the least of the last 16 results', some of which had come before the backlog.

**Fix:** A foreign clock that has led stays foreign until a fresh stamp steps back by half its lead, as when it is set right. The age that is carried over a wrap
leaves out results that were over a second quicker than both of the last two.

**Test:** The `StampClock.ABacklog...` tests in `tests/receiver/relative_nav`.

**Still open:** What a backlog gains in the last two results before a wrap, or across it, is lost, and so is up to a second of what it gained just before.
`StampClock.ABacklogThatGrowsOrBeginsAtAWrapOutlastsIt` is an expected failure.

**Cost:** Not measured. A clock that led and is set right during a pause longer than half its lead looks like a backlog, so it stays foreign and is dated too early by
that lead. A short stall that drains just at a wrap can leave the dates two results too early, until the allowance for drift has made that up.

**What failed:** Two designs were dropped on paper. Carrying over the last result's age makes one late result a backlog for good. Keeping a clock foreign
for ever costs the peers' clocks to a driver that learns the samples' origin late.
