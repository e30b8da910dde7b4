# Unasked ranging on a foreign clock passed for fresh when it was late from the first

**Found by** the tester `sensors`, a model. It is what [sensors-03](sensors-03-backlog-on-a-foreign-clock.md) left open.

**How it showed.** A radio ranged unasked on its own clock, and every result came 10 s late. They were dated as fresh, so riders' fixes trailed them and left their bounds.

**Cause.** The claim "the quickest result came at once" has no evidence. A prompt radio whose count is 10 s less ahead gives the same inputs.

**Fix.** A foreign count is used only if it has been the oscillator's, or if its results answer the requests. A match that no lots have proved is followed for 64 results, since a radio at nearly the device's own
pace matches for a while by accident. The status counts the results that are not used, and names `ranging_undated`. That also explains [a count that starts late](sensors-05-radio-that-starts-late.md).

**Tests.** `Survey.UnaskedResultsOfAForeignClock…` had dates that were 10 s wrong before the fix, and passes. `Survey.AForeignClockThatAnswersRequests…` and `Diagnosing.RangingThatCannotBeDated…` pass.

**Cost.** A prompt radio of that kind gives no ranges either, until its driver gives distances: `Survey.OpenPromptResults…` is an expected failure. So does one whose exchanges start with over 50 ms of
jitter. A foreign clock that answers the requests loses its first three results.

**The second fix.** A radio that ranged unasked in the device's own order, and near its pace, passed for one that answers. A match that is off by over 2 ms must now hold through turns that are left out by lot, and one that fails needs
the whole proof next time. In `Survey.SuchResultsSoonStop…`, 48 to 476 results of a minute were 10 s off before that, and 3 to 10 are now. A foreign radio whose exchanges start with such jitter loses half of its turns for about 8 s.

**What is left.** Those first results, and all of a radio that keeps the device's order and its pace to within 0.025%: `Survey.OpenNoneOfThemIsMisdated…`. A count that leads by just its backlog passes for the oscillator's.

**What failed.** Each of these was a way to give a prompt radio of that kind its ranges back.

| Idea | Why it fails |
|---|---|
| Use the ranges with the widest age that the evidence allows | A driver can outlive the daemon, so nothing limits that age. Ranges that are only 10 s old gave [bounds of 13 km](outputs-01-late-ranging-dated-as-fresh.md) and no pooling |
| Date them by the pauses in the requests, as for [a short count](stopwatch-03-count-that-wraps-within-3-s.md) | The radio ignores the requests. `ShortCount.ARadioThatRangesUnasked…` shows that it keeps no pause |
| Date them by the peer's timestamps (on paper) | That needs a peer whose count is tied. Its own ranges to this device are used already |
| Use them while they stay constant (on paper) | A ride shows in them only after the backlog |

**Since then.** [A result echoes its request](../system/range-echoes-its-request.md), and the guessing above is gone. Timestamps that neither echo a request nor state their time are never used: `Survey.TimestampsThatNeitherEcho…` has no misdated result at any pace.
