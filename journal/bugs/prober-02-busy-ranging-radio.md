# A ranging radio that now and then started late lost its pooling

**Found by** the tester `prober`, a model. The second fix of [sensors-07](sensors-07-unasked-foreign-clock-late-from-the-first.md) caused it.

**How it showed.** Four live daemons had radios that answered every request and stamped on their own clocks. If 15% or 25% of the exchanges started 80 ms late, none of 116 fixes pooled, and the status said `ranging_undated`. No fix was wrong.

**Cause.** One result that met no request passed for proof that the match had been an accident. Only 32 results in a row ended that doubt, and with 15% late those come once in 180 tries.

**Fix.** A followed match survives a miss, and is then weighed under lots. A hit multiplies the odds by 1.5 and a miss halves them, so a radio that ranges unasked, and hits at most every second time, gains nothing on average.
Results are used while the odds are 256 or more, and the lots end at 2^32. The odds outlast wraps and new searches, so an accident gets no second chance.

**Tests.** `Survey.AForeignClockThatStartsSomeExchangesLate…` failed before the fix, and passes. `Survey.SuchResultsDoNotPassForThoseOfABusyRadio` guards the other side, and passes before and after.
In 2,400 runs of radios that range unasked, 10,532 results were misdated before the fix and 10,520 with it, at most 22 in a run.
The tester's script was not kept. In a new one with its steps, 0 of 116 fixes pooled before the fix at 25%. With the fix 112 did, and 113 at 15%.

**Cost.** Worked out for 25%: no ranges for about 12 s, and half of the turns for about 45 s. In 1% of such runs ranges were still scarce after 40 s, and in up to 10% if the count wraps every 17 s, since each wrap starts a new search.
Beyond about 35% the odds do not grow.

**What is left.** The search among all earlier requests still allows no miss, so a busy radio whose results are also late from the first gives no ranges: `Survey.OpenSuchARadio…`. It gave none before the regression either.
Weighing a thousand offsets would keep wrong ones alive for dozens of results, and no result is used while an old one is alive.

**What failed.** On paper: a wider window for the start. Turns are 125 ms apart, so with one peer a window of 130 ms meets a request three times in four by accident.
Letting a late result claim any unanswered request would prove a radio that ranges unasked at half the pace.

**Since then.** [A result echoes its request](../system/range-echoes-its-request.md), and the guessing above is gone. A busy radio loses no turn, and `Survey.SuchARadioGivesDistances…` passes though its results are late from the first.
