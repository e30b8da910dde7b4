# Anchors as points of the layout

Figures are any-age rates in virtual time on the correlator signal, on one seed unless said. *The hall* is the waiting hall of `hard/ferry-terminal` alone: 30 devices, five anchors and radios of eight sessions.

## The problem

The ledger charged 47 points of `ferry-terminal` to `anchors`, so we first tried to narrow their region. A Monte Carlo of that hall showed how little there is to win, since ranges limit a distance only from above.

| Anchors' region alone | Within 75 m |
|---|---|
| The nearest four, with 3 m of allowances | 35% |
| All five, twice each | 50% |
| A hundred exchanges each and no ride, as a ceiling | 69% |
| Four, of which none may be wrong | 89% |

**The wrong guess** was that anchors were the best that this hall had. With none at all it had 54 to 63% good fixes, and with them 49%. Devices gave anchors half of their sessions and five turns of eight, in a round too late for the message.
That starved the layout and the ties against a ride. The plain bound was then over 200 m, the anchors' level was the smaller, and so the ledger named them.

## The trials

| In the hall | Good |
|---|---|
| No anchors | 63% |
| Their own round, as before (from 16 s, where the other rows count from 20) | 49% |
| The same with five sessions and six turns | 57% |
| Only a watch, in every third second, on three sessions | 12% |
| Their own round, and its ranges also in the layout | 61% |
| Asked among the peers, and in the layout: three, four or five of them | 74, 73, 75% |
| **Four, and radios with timestamps join in** | **81%** |

The watch shows that sessions are what a device lacks, and not turns. A session with a peer takes a place at both ends, and one with an anchor at one. An anchor also has twenty partners and never leaves, so it joins any two of them in two hops.
The last row also has a longer wait before a device goes back to the anchors' own round, which by itself gave 1 to 2 points.

## The design

An anchor gets a slot like a peer that sends no reports. **Its signed place is not used.** Known distances between anchors would stiffen the layout further, but a moved anchor would then give ranges that are too short, which no fault of the envelope does. That was not tried.
A stolen anchor can state any range, so `anchors_wrong` of each list count beside the wrong peers, by both bounds. The test for a repeater allows for no such fault, and takes no path through an anchor. A review by another model found that their ranges still voted there, which is mended.

A small group keeps its own round, since one more wrong peer would cost it more than it gains. Without sessions, a crowd asks its anchors only every second epoch: asking in each cost 2.5 points.
A device that lacks the list, or an older daemon, ignores the anchors' ranges in reports.

| | Before | After |
|---|---|---|
| The hall with timestamps | 60% | 86% |
| The hall without a limit on sessions | 86% | 98% |
| `ferry-terminal` from 16 s, skies 6201 to 6204: good, and sound | 45.7, 88.5% | 75.5, 96.4% |
| Its hall; its tram | 47; 20% | 81; 42% |

The last two rows compare 8a684e8c with a build that also has the looser layouts held by the sky, and a newcomer's earlier search. What is left there is 15 points of `ride` and 6 of `anchors`. A tram's median wait is still 9 s.

## A few riders

A round had at most two exchanges with one anchor. With few anchors in reach that left turns unused, and without the limit 31 riders in twelve halls went from 76 to 80%. Weighing the points at 60 m more, or putting further exchanges last, gained nothing or lost.
Without the limit, one late round could use up an anchor's four unanswered requests, which a live test under load showed. A round now counts for two of them at most.
Where the anchors stand matters far more. These are five used riders in a hall of 55 m radius, where no anchor may be wrong, over twelve skies from 6201:

| Anchors | Over the floor, before | After | On the rim |
|---|---|---|---|
| Three | 77.2% | 79.6% | 97.3% |
| Four | 84.7% | 84.8% | 98.5% |

A device outside the anchors' hull can lie anywhere towards them. So `canopy plan --anchors-for` now tries its advice in both layouts.

## Checks

65 written and audited scenarios had 13 to 20 devices, and as many anchors as may be wrong jumping by 8 to 120 m. Beside that they had a ride at the same instant, a repeater, liars, wrong ranging or forged reports.
None of their 23,000 fixes had a violation or a false claim, and the worst `lever` was 0.79. Another model's 15 scenarios and a hunt of six seeds found none either. The world has no anchor that forges its ranges, so that case rests on the count alone.
