# A count that wraps ended pooling if the radio made few exchanges a second

**Found by** the tester `courier`, a model. It is what [verifier-01](verifier-01-count-of-32-bits.md) left.

**How it showed.** Four daemons had radios that counted with the samples, wrapped every 8.6 s, and made two exchanges a second. From the second wrap on, none of 80 fixes was pooled. So it went with 17.2 s at one a second, and 3.7 s at two.

**Cause.** Two rules assumed eight results a second. A clock became foreign after 16 impossible stamps in a row, which a slow radio's lap does not hold. And a wrap needed two stamps that were each 3 s back, which a short lap's second stamp is not.

**Fix.** Impossible stamps that start from zero make the clock foreign once they have lasted as long as 16 would. After one stamp that is 3 s back, the next need only be near zero and a second back.

**Test.** `StampClock.ACountThatWrapsGivesDistancesAtASlowPaceToo` failed before the fix, and passes. The tester's script passes in its three cases, and unasked.

**Cost.** Two results from a count's first 3 s that are both overtaken, and arrive 2 s apart with none between them, pass for a wrap.

**What is left.** A lap of 3.5 to 4 s at one exchange a second steps back by under 3 s, as results that are out of order do: `StampClock.OpenALapOfUnder4S…`.

**What failed.** On paper: calling such a count short. A short count is dated by its requests, and a radio that leaves most of them unanswered gave no ranges that way either.

**Since then.** [A result echoes its request](../system/range-echoes-its-request.md), and the guessing above is gone. `StampClock.DatesEveryExchangeOfACountOfAnyPeriod…` loses no result, at any period and pace.
