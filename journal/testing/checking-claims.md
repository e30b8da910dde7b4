# Checking every claim

**Problem.** Each search for wrong fixes found new kinds, and mending them one at a time did not end that. A bound is the widest of many levels, so a
level that is false is nearly always hidden by a wider one, and shows only in the rare epoch in which the others happen to be narrow. A rough trial
asked the simulator whether three of the device's beliefs were true. In 490,000 covered fixes under liars and repeaters, with no violation at all,
"the own signal is sound" was false 154 times in a million, "there is no repeater" 137 times, and the remembered place 1,439 times.

## Where the comparison is made

| Option | Why not, or why |
|---|---|
| A callback from the device into the simulator, as in the trial | It works only in virtual time, and it puts a path from the truth into the device's call stack. |
| The runner writes the true value beside each claim | In real time the runner would have to receive the claims from each daemon and count witnesses while it generates signal. |
| The checker reads peers' places from the truth files | They hold one place a second, no liar's antenna and no witnesses, and a peer's file may be on another machine. |
| **The device writes plain data, and the checker builds the world again** | The world is a pure function of the scenario, so every machine can know all of the truth, and only counts travel. |

The price is that `canopy check` links the world's model, and needs a scenario's navigation file. It still links no device logic.

Claims do not go into the output line. They would have doubled it on the path to the deadline, and an app has no use for them. The station's claims
are 17 MB for 4,638 fixes, beside 22 MB of outputs.

## What a claim is

My first list had one structure for each kind: a hypothesis's region, a peer's place, a lever, a ride. The bound was being rewritten in five places at
once, and each change would have needed a change to the checker. All of those are one statement, that a weighted sum of true places lies near a point,
so the checker knows only *regions* and *limits*, and no kind by name.

A premise has three outcomes, though it is tested as two. A window in which a repeater begins is neither sound nor moved, so neither hypothesis's region
is judged in it. Only the final bound answers for such a window. For the same reason a limit is judged at the instant of the window that is kindest to it.

## Claims that I stated wrongly

A false claim is a fault either of the device or of the wording, and the first hunts found three of the second sort. Each time the test was the same: does
a level really rest on this?

| First wording | What showed it | What the bound rests on |
|---|---|---|
| The lever of the whole pool is within the geometry's allowance | False in three scenarios with liars, whose layouts were right to 1 m. Liars with a quarter of the weight made a lever of 54 m out of one of 14 m. | The lever of the sound devices, since the true hypothesis drops the others' grids. |
| The time is within its limit | 12 ms against 5 ms, with no fault. | The limit is three deviations, and enters the solution as a Gaussian. The claim is that Gaussian's tail. |
| No more satellites are reflections than the envelope's two | False for 2,048 fixes, where three of 18 peers in a second venue had their own two. | Those peers fit within the wrong fifth. The count is of what remains without them. |

The opposite mistake was to count wrong peers only among the grids that a fix names. The geometry also uses the sky positions of grids that the gate drops.

## Claims with a risk of their own

The lower rungs of the ladder of wrong peers are meant to be false now and then. I first thought of failing a run whose misses were too many for a Poisson
count. That would raise false alarms: the draw of peers lasts for minutes and is shared by neighbours, so one unlucky draw gives hundreds of misses. With
no assumption about dependence only Markov's inequality is left, and at a useful level it can never fire within one run. Scenarios are independent, though, so
a sweep takes each one's share of misses as one trial and applies Chernoff's bound to the sum.

## What the hunt climbs

Limits give no slope. A count of wrong peers sits at its limit whenever the fifth is full, and the deadline is always 0.99 of its own. So the score takes the worst *region*, and
a false limit only ends the climb. On the station the worst ratios are 0.34 for the own grid's place, 0.23 for the lever and 0.18 for the pool.

## What the first searches found

With the claims in place and nothing yet mended (commit 5bd24a6), `canopy hunt --first-seed 5000 --count 96 --steps 1` gave 233 false claims in 128,068 covered
fixes, and no violation: 187 of the wrong peers under a wide repeater, 33 of the lever and 13 of the witnesses. The lever's 33 were under its first wording, so they may not be the device's
fault. The old regression scenarios were a richer source than new seeds. About a dozen of them made a false claim while every bound held.

## The envelope, read again

Claims are judged only for covered fixes, so `covered` had to follow the envelope's words exactly. It differed in five places.

| Sentence | The checker had | Effect of the change |
|---|---|---|
| A jump covers a device across a restart | Any restart ended it | More is covered. A device that forgot a jump of 420 m had erred by 11.9 times its bound, uncounted. |
| Past witnesses count from 4 s after the start | From the first instant | Less. Witnesses who last a millisecond can have sent nothing. |
| Strong witnesses outlast an early fall of the link to 8 kbit/s | Nothing | This keeps what the row above would lose. |
| A ride and wrong assistance together end past witnesses under a repeater | Nothing | Less. |
| The limits hold in the device's venue, and harsher venues count against the fifth | Reflections were counted over all neighbours, and harsher echoes next door not at all | Both. Two overlapping venues can each have their own two reflections. |

## Never worse than alone

The check allowed a p95 error of 1.25 times the solo one plus a metre, which passes 2.6 m against 2.2 m and much worse. A margin on the percentile itself cannot be both tight
and safe, because its noise depends on the number of fixes and on how long errors stay alike. The check is therefore a paired count: how often each run passes the solo p95, with ten
seconds of one device as one trial. It also excused any refusal while a liar, a ride or one slow disk held any neighbour. A witness is sound by definition, so liars
are none, and only a reflection can make one contradict a sound device.
