# When calls may take the peers' places

## The problem

In [the metro's](../testing/metro.md#each-miss) interchange, 9% of the fixes had under 70 peers, and made three fifths of the loss. We suspected the roll call, but had run only the link alone.

We ran that interchange on whole devices: 2,000 that walk and churn, in virtual time on correlator signal, on seed 5201. They had fine assistance, since their cold search took too long. Each printed its calls and its count of the hidden.
From 20 to 45 s, 93.0% of the fixes had a bound within 75 m, and 9.5% had under 70 peers.

| Calls | Share of the fixes | Within 75 m | Share of those with under 70 peers |
|---|---|---|---|
| Idle | 67% | 97.9% | 8% |
| Eager | 23% | 97.0% | 10% |
| Urgent | 10% | 51.0% | 82% |

The same fixes, by their peers and by the count of the hidden in a draw of about 115:

| Peers | Under 15 hidden | 25 to 35 | 50 to 70 | 70 to 100 | 100 to 150 |
|---|---|---|---|---|---|
| 60 to 69 | 85% | 30% | 1% | 0% | 0% |
| 80 to 89 | 98% | 99% | 97% | 82% | 29% |
| 90 to 99 | 98% | 98% | 98% | 97% | 62% |

So urgent calls, which began at a count of about 80, cost more than that count did. And the count was mostly noise. Among 2,000 an idle call is one cell, and three or four in a row could lie outside the draw.
One new sender then stood for all that might have come unheard. In the two devices that we traced, the count leapt from 12 or 17 to 134 or 150, on one new sender or none in the last 2 s.

## Options

These ran on the link alone: 1,400 in reach, of which 0.17% are replaced each second, and 0.3% or 0.6% walk in and out. Each second is scored by the table above, so the rates are estimates. One seed.

| Design | Good at 0.3%; 0.6% | Urgent seconds |
|---|---|---|
| As it was | 93.1%; 88.7% | 9.9%; 13.2% |
| Eager only at two fifths hidden, which we had expected to work | 92.3%; 86.2% | 10.0%; 15.4% |
| Every second call of one cell goes to the draw | 96.8%; 93.7% | 3.5%; 6.4% |
| Urgent only at the start, or after 8 new senders in 2 s | 98.9%; 96.3% | 0%; 0.3% |
| **Both of the last two** | 99.0%; 97.2% | 0%; 0.3% |
| Both, with 16 new senders | 99.0%; 97.4% | 0%; 0% |
| Both, and eager at two fifths | 98.4%; 95.7% | 0%; 0.5% |

At first the rule on urgency held in any crowd. A third of 200 that had been cut off were then found more slowly, and a test failed. So it holds only where the crowd is too large to be listed whole.
The count's formula is as it was: only the schedule changed.

## Result

On whole devices and the same seed, from 20 to 35 s, the bounds within 75 m went from 92.2% to 96.8%, and the fixes with under 70 peers from 10.7% to 0.7%. The waits from cold stayed at 8 and 9 s.
Neither run broke a promise, and neither was audited. The second still had the rule in any crowd. The design was chosen with this seed's table. A third each of the wide bounds that remain are set by the own signal, a ride and the peers. We did not trace them.
