# Timestamps that wrap within 3 s gave no ranges

**Found by** the tester `stopwatch`, a model. The fix of [outputs-01](outputs-01-late-ranging-dated-as-fresh.md) caused it.

**How it showed.** Prompt radios answer every request, on a count that wraps every 67 ms, 1 s or 2.1 s. Pooling ended after about 9 s. The release 0.2.0 pooled.

**Cause.** A step back of under 3 s is taken for results out of order. The count then seems to stand still, like an ever longer backlog, and its ranges are too old to use.

**Fix.** A count that stays under 3.5 s for 4.5 s and 32 results is no longer read. `AnswerDates` dates each result by the oldest open request for its peer, which no exchange can precede, and gives that date only if it is under a second old.
A pause in the requests closes those whose results were lost. That is true only of a prompt radio, so it first pauses by lot until the results have kept ten pauses and no steady backlog of up to two minutes fits them.

**Tests.** `OffsetStamps.DevicesPoolThough…` had no pooled fix after 12 s, and now pools from about 22 s on, with every bound and claim checked. `Survey.ACountThatWraps…`, which was an expected failure, and `ShortCount.*` failed without the fix.
In 1,728 runs of 300 s with sudden and growing backlogs of 0.6 to 60 s, no result after the first 3 s was dated over 0.26 s too late.

**Cost.** Such a radio gives no ranges for about 20 s after a start, a late result or a second of silence, where 0.2.0 gave them at once. With 2% of the results lost, the pauses take under a fifth of the turns. Dates are early by up to a second.
One that ranges unasked, or whose results take over 0.5 s, still gives none, and the status says `ranging_undated`.

**What failed.** Ruling out a backlog only by results that it cannot explain took over a minute: one that reaches back to unbroken requests explains any result. The results that it would have put in the pauses now count against it.
Five pauses let a backlog that grew by a quarter pass once, with dates 15 s too late. On paper: unwrapping needs the period, and one of 67 ms is less than a result's jitter.

**Since then.** [A result echoes its request](../system/range-echoes-its-request.md), and the guessing above is gone. `StampClock.DatesEveryExchangeOfACountOfAnyPeriod…` loses no result, at any period and pace.
