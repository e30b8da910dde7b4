# A device that restarted on a wrong clock stopped half way to the time

**Seen.** In [the audit](../testing/promise-audit-with-equipment.md), a device of a small group restarted at 24 to 30 dB-Hz with its wall clock 5 s off, and had no fix for the rest of the run. Its peers had fixes.

**Cause.** The first round after a restart searches 2.5 s around the wall clock. Five or six slow satellites stay in their slices there, or at the wall clock itself, and give a solution in every second. So no search runs again.
That solution's motion gave the true error each time, such as 4.5 s for 5 s. But its variance comes from the residuals at the wrong time, so its deviation grows with the error, and the ratio stayed at 1.2 to 2.3. A move needs 2.5.
The rule for a time that is out of reach needed the assistance to agree with the motion, and here the assistance is what is wrong.

**The first fix.** A signal that is strong enough to read the time alone needs no assistance for that rule. After twelve solutions in which neither pilots nor a subframe have shown a time, the device moves to the motion's.
A move establishes nothing, so no fix or deadline rests on it. The rule applies only to a process that has never had the time.

| Option | Waits of the three slow seeds among 40 (500 to 539), and of the audit's case |
|---|---|
| Before | 29 s, over 45 s, 25 s; over 32 s |
| Move at 1.5 deviations if the clock has left the assistance | Unchanged; 20 s. I had generalised from one trace, and in the other three the clock was still the assistance's |
| The first fix | 17 s, 38 s, 25 s; 20 s |
| Take the variance from the residuals at the free time | Not tried. It is the root, but `may_have_stepped()` guards the bounds with the same deviation |

Each seed draws a sky, one or four devices, and a clock that is 3 to 8 s off either way. The other 37 waits were the same before and after, with a median of 5 s.

**A second cause.** The next audit had two of nine such devices stuck. With only five satellites the motion says nothing: 0 ± 8 s for an error of 5 s.
A lock without a fix is searched again in one epoch of four, but each solution restarts the planner, whose first rounds reach only 2.5 s. Once a strong signal has given no time for a subframe, those rounds now reach 20 s, and one more searches at the lock's own carrier.

| Option, on a later main | The five slow seeds among the 40 | Two stuck devices of 16 under the audit's sky |
|---|---|---|
| The first fix alone | 18, 36, 44, 30, 25 s | Both over 44 s |
| The usual rounds reach 20 s | 18, 36, 22, 31, 25 s | 10 s, 33 s |
| A round at the lock's carrier | 7, 7, 32, 11, 7 s | Both over 34 s |
| Both, from the third epoch | 7, 7, 22, 11, 7 s | 19 s, over 44 s |
| Both, after a subframe of strong signal. Kept, since it leaves ordinary starts as they were | 12, 10, 22, 18, 16 s | 19 s, 15 s |

The first fix also began its count anew whenever Galileo's pilots showed, which they do at every 100 ms of a wrong time. Another change of the search exposed that, and the test failed until the condition was taken out.

On 24 new seeds (600 to 623), five devices waited 44 s or more before these fixes, and four of them never had a fix. Afterwards one waited 44 s, and the next longest 18 s.

**Tests.** `StartWithoutClocks.ADeviceInASmallGroupHasAFix30Seconds…`, which was the expected failure, and `StartWithoutClocks.ADeviceSearchesAgainWhenItsLockGivesNoTime`.

**The root.** A find that many satellites do not show was already checked by one round at its carrier. But that round mostly reached only 2.5 s, since each solution restarted the planner.
When it did reach the true time, its hit was dropped, because the false lock gave solutions. Beside neighbours a hit first needs its pull-in, and those solutions ended that too.

| Each row includes those above it | Waits over 15 s, of 80 seeds |
|---|---|
| Before | 10, of which 2 never ended in 37 s |
| That round reaches 20 s, and its hit replaces a lock that has given no fix | 4 |
| A clear hit keeps its pull-in | 1 |

On 60 new seeds, waits over 15 s fell from 6 to 1, those over 10 s from 12 to 2, and the longest from 27 to 21 s.
The regression `reflection_fakes_a_subframe` then failed: four true peaks and a reflection fit a time that is seconds off, and the device stayed silent. So such a hit needs six satellites, until a subframe has passed without a time.
The tests are `StartOnAWrongClock.*`.

**Left.** A false lock at which most satellites keep some power is not checked, and the status does not name the cause. Chance proposals of the pilots move the clock to and fro and cost half of the solutions. Signals under 20 dB-Hz get neither fix.
