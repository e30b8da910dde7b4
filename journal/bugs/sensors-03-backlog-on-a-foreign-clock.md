# A backlog of ranging was still dated as fresh on two kinds of foreign clock

**Found by:** the tester `sensors`, a model.

**How it showed:** Results came promptly at first and then 10 s late, on a count that led the samples by 10 s or that wrapped a second after the backlog
began. They were dated 10 s too late, so riders' fixes trailed them.

**Cause:** Once the backlog matched the lead, the stamps looked fresh, and one fresh stamp made the clock the device's own. At a wrap the age that
was carried over was the least of the last 16 results', some of which had come before the backlog.

**Fix:** A foreign clock that has led stays foreign until a fresh stamp steps back by half its lead, as when it is set right. The age that is carried over a wrap
leaves out results that were over a second quicker than both of the last two.

That still lost what a backlog gained at a wrap, and a second fix followed. The count's period now comes from its highest stamp and from wraps at which results
were prompt, and no longer from the arrivals around each wrap. A wrap that falls in a pause, with the period unknown, leaves the results undated until the
next. A radio that answers the requests is dated against them (see `sensors-05`), which also covers results that are late from the first, and a backlog longer than a period.

**Test:** The `StampClock` tests in `tests/receiver/relative_nav`.

**Still open:** A radio that ranges unasked and is late from the first gives the same inputs as a prompt one whose count is less ahead. The same holds for one that
falls behind by a whole period at once. `StampClock.OpenUnaskedResultsThatAreLateFromTheFirstAreDatedRight` is an expected failure, and the survey [no longer uses such results](sensors-07-unasked-foreign-clock-late-from-the-first.md). A lasting backlog
on a count that wraps is forgotten by about 2.5 s an hour, which is the allowance for drift and for the period's error.

**Cost:** Not measured. A clock that led and is set right during a pause longer than half its lead looks like a backlog, so it stays foreign and is dated too early by
that lead. A short stall that drains just at a wrap can leave the dates two results too early, until the allowance for drift has made that up.

**What failed:** Two designs were dropped on paper. Carrying over the last result's age makes one late result a backlog for good. Keeping a clock foreign
for ever costs the peers' clocks to a driver that learns the samples' origin late.
Taking the highest stamp alone for the period dates ever earlier if the period is a multiple of the ranging's pace. The peers' stamps would give the period exactly,
but not where the counts wrap together.

**Since then.** [A result echoes its request](../system/range-echoes-its-request.md), and the guessing above is gone. The test is `StampClock.NoBacklogPassesForFresh`.
