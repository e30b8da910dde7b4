# Open: a thin budget is passed when a cut heals

**Found by:** the tester `locksmith`, a model, once the checker [held devices to an event's budget](third-02-seeking-greetings-pass-a-thin-budget.md).

**How it showed:** Of 60 devices, a fifth got 30 kbit/s while 70% were cut off. In the 15 s after the cut, a few had up to 34 kbit/s over 5 s. In virtual time it showed on 4 of 4 seeds.

**Cause:** When one silent neighbour answers, a device greets all the others. A thin device then has 66 to 79 kbit in one second, and keeps only 14 kbit of a window for what it cannot foresee.
It lacks the room to refuse them all, and further bursts follow every 5 s.

**Fix:** None at first; see below.

**Test:** `HealingCrowd.OpenKeepsTheBudget…` was an expected failure, at 138% of 20 kbit/s.

**What failed:** We kept room in the account for one greeting from each known neighbour that had not been refused within 30 s, in three forms.

| The room that was kept | Seeds that still broke the budget | The mock's load |
|---|---|---|
| What exceeds the margin | 4 of 4 | 143% |
| All of it, while it exceeds the margin | 2 of 4 | 135% |
| All of it, on any link whose margin cannot hold the whole list's greetings | 4 of 8, by up to 5% | 121% |

The last cost thin crowds 1 to 2% of their peers, and still did not keep the promise, so we took it out. It also takes room from the answers on which the census rests.
A whole fix needs each datagram to state its sender's budget, so that neighbours can spread their greetings to it. That is a change of format, and does not help where the budget fell during the cut.

## One second's share

The trace of a link of 6 kbit/s showed what those three forms had missed. The device spent its whole window on answers in the first second of a burst, and the rest of the burst then had nothing to come out of.
Room that is kept for a guessed number of greetings is either too little or wasted. So no second may now take more than its own fifth of the window, unasked arrivals included. A burst then pays for itself as it comes.

| The load on the mock network | Before | A third of the window | A fifth |
|---|---|---|---|
| One device of 10 kbit/s starts among 39 | 122% | Under 100% | 80% |
| Twelve of 20 kbit/s, as a cut among 60 heals | 138% | 117% | 98% |

Four seeds, the last at a loss of 60%:

| Thin budget, kbit/s | 3 | 5 | 10 | 20 | 30 | 45 |
|---|---|---|---|---|---|---|
| Worst at the start | 290% | 174% | 120% | 101% | 103% | 92% |
| Worst after a cut | 185% | 111% | 133% | 106% | 92% | 91% |

Among 60 whole devices with twelve at 30 kbit/s, four broke their budget after a cut, and now one does. Their good fixes stayed at 80%, and those of `places/thin-link` at 96.0%. A wide link never sends a whole second's share.

**Still open.** Under about 10 kbit/s the greetings alone pass the budget, and they are sent by neighbours that cannot know of it. Up to 30 kbit/s a burst can still pass it by a few percent.
The expected failures are `StartingCrowd.OpenKeeps…` at 5 kbit/s and `HealingCrowd.OpenKeeps…` at 10. A cure needs a receiver that chooses how many may greet it.

## Fewer greetings after a cut

The senders' side was tried too, on six seeds of the healing crowd, one of them at a loss of 60%. The loads are the worst seed's.

| The burst that follows a heal | 10 kbit/s | 20 | 30 | Peers of the median device, 3 s after the heal |
|---|---|---|---|---|
| As it is | 128% | 102% | 100% | 40 |
| Three quarters of it | 138% | 110% | 96% | 40 |
| Half | 130% | 103% | 88% | 31 |
| None | 117% | 96% | 93% | 10 |

Even without any burst the thinnest link passes its budget, and every wide link pays with its peers. To wait 3 s before a second greeting changed nothing. None of these was kept.
