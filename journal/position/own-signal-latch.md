# One latch for the own signal

All runs here are in virtual time, with the correlator signal.

## The problem

The monitor of e6ce5a8 decided whether the device's own signal could be a liar's or a repeater's with some 57 rules and seven memories.
Eleven of the twelve scenarios that broke a bound in the last large search were of a device that was itself moved. Holding each claim
against the truth showed why searches kept finding more. In 490,000 covered fixes without a violation, "the own signal is sound" was
false 154 times in a million, and the remembered place missed the truth 1,439 times.

Every one of those faults was a rule that closed the hypothesis: the witnesses went, a track followed a jump of 445 m in small steps,
a Doppler pull-in passed for a vehicle, three liars acquitted a fourth, or a restart forgot everything.

## The design

The envelope's two clauses both say "for any length of time", so the state that stands for them may only rise. That gave one latch with
three values. The question of *whether* the signal may be moved is then kept apart from *where* the device is if so, and every answer to the
second question has to be a region that holds whatever the signal does. [The manual](../../docs/integrity.md#the-own-signal) has both tables.

| Option | What happened |
|---|---|
| No memory: only this epoch's peers | `skylight` falls to 0.5% good. Its 27 sound witnesses at 3 to 10 dB-Hz place a device to 120 to 240 m in one epoch. |
| The mean *gap* between the own signal and the peers, as before | A new repeater of any offset may begin in any epoch, so the gap needs a detector of steps that are too small to see. This was the claim that missed 1,439 times. |
| The mean *place*, carried by the motion sensors (an earlier trial) | It mended 12 of 14 broken bounds. The sensors do not feel a ride, and a repeater's signal does not follow one, so nothing carries the place through a gentle ride after the witnesses have gone. Such a ride broke the bound fivefold at e6ce5a8. |
| The mean place as an offset from the assistance | Chosen. The assistance follows every ride, and no repeater moves it. It costs the tenth by which the assistance wanders, which is just what the promise "never worse than alone" allows after witnesses have gone. |

With the last, `skylight`'s remembered level settles at 64 m: 44 m that last, 30 m of wander, and the noise of 30 epochs.

The track of the signal could have been kept against the assistance in the same way. It is not, because `canopyd`'s default limit of 3 km
lets the assistance wander by 300 m, and a daemon's assistance often does not move at all. The track goes by the signal's Doppler, and
uses the assistance only to excuse a step or to reveal one that a ride has undone.

## What went wrong on the way

- **A quorum was not enough to trust a memory.** A pocket of about 20, over half of them liars, placed its devices 218 m off. When the other 25 came
  back, the fixes were covered and the memory was not, and three broke their bounds. The count of witnesses had been over a fifth of
  the whole crowd all along. The memory now lapses when the crowd grows by a fifth, or when a small group hears a stranger.
- **Hearing witnesses on a thin link latched sound devices.** `slow-link` went from 96% good to 0%, with bounds of 10 km. A link under 30 kbit/s makes
  no witnesses, unless it fell in the first 4 s.
- **The latch waited for witnesses to show their signal.** Weak ones without timestamps took over 16 s, and were cut off with 4.7 shown. The envelope counts them
  from the fourth second. Latching whenever undecided neighbours fall silent would give 10 km to every sound device whose deaf neighbours are cut off
  in its first 17 s, so it takes more than three who have shown.
- **The track lagged a vehicle.** At 8 m/s² the own grid was vague for six epochs, each of which lay within 200 m of the track and moved it too little. The
  next sharp place was 99 m off, and counted as a jump. Each entry now keeps its own offset from the assistance.
- **Staying open for good after any witnesses** would have left a device that they never placed with 10 km, even alone on a street. It stays open
  outside a crowd only if it has a place to fall back on, or has seen a jump.

## Where the envelope contradicts itself

Clause (b) covers a jump after 10 s at 15 dB-Hz. Of 20 lone devices at 13 to 17 dB-Hz, 13 with GPS alone and 7 with three systems had no fix by then. A weak
signal that is first found late is thus either sound, and owed its solo bound, or moved, and owed a bound of 10 km. Latching on every late signal, as the earlier trial
did, would widen a third or more of such sound devices for good. A late signal latches if it is strong, or if it lies over 200 m from the assistance. A jump of 400 m
escapes that only if the assistance errs by 200 m in its direction.

## The restart

The state is 91 bytes: the latch, the track's median, and the assistance at that time. It shares the sync of the next grid. The witnessed place is not kept,
because clause (a) starts again with each process. A track older than 250 s is dropped if the signal was on it at the end, since the envelope then covers only a move of
over 25 km, which no search finds. Without that, a phone that is switched on in another town would latch.

## Later faults

A generator of small random scenarios aimed at each clause, with rides, restarts, wrong assistance and fades about the moment of the move, ran about 630 times. With the regressions on new seeds it found these:

| Fault | Change |
|---|---|
| A repeater began 0.16 s before the witnesses went deaf. The signal's step passed for travel, and the remembered place followed it by 193 m. | The place follows only a signal that has stayed on its track. |
| Three fellow liars acquitted a jump while the list of neighbours was short. | In a crowd only a quorum acquits. |
| After a jump of 470 m the own grid gave a place with no bound, near the old one, and the signal counted as sound. | Places that cannot exclude a jump keep the hypothesis open, with the track's sharpest place as the region. The median level, tried first, widened a third of a weak device's fixes. |
| A latched device took a fifth of the largest crowd for wrong among any sample. In a crowd of 600 it would never have fixed again. | That count applies only in a pocket, and only after the signal has stepped or turned strong. |

Averaging over 120 places and not 30, with the sharpest own level as the lasting part, took `skylight`'s four strong devices from 53% good to 80% on its own seed, against 63% at e6ce5a8.
With a quiet fifth pulling 40 m, the worst error of the witnessed place was 0.28 of its level in three runs.

## Four wrong fixes without a twin

Four runs gave a wrong fix outside the envelope. We excuse that only with a twin: a sound scenario with the same inputs, in which the device *owes* a fix. I looked for twins first, and none
was true. A device owes nothing in its first 20 s, nor its solo bound while it has three witnesses, and each of the four fell under one of those.

| Run | What the device had | Change |
|---|---|---|
| A newcomer and six of its ten neighbours come under a liar. The crowd returns 4 s later (with three systems, and with one). | A witnessed place from before, which the liars' quorum then replaced. In the epoch of the wrong fix it also heard strangers. | The old place is kept while the strong signal stays away from it. Strangers then make all peers wrong. |
| A newcomer under a liar among deaf neighbours errs at an age of 18.9 s. | The census had given up after 17 epochs. | In a crowd the hypothesis stays open for all of the 20 s. |
| Two devices under a liar of 494 m meet a crowd at 8 s, before any datagram of it can arrive. | A signal outside the assistance's limit. | That opens the hypothesis in a small group's first 20 s. |

Keeping the old place in the bound mended only the run with three systems. With GPS alone that place had a level of 181 m, and held the liar's 148 m. Counting all peers as wrong
whenever strangers are heard would have mended both, but a crowd that walks in or a train that arrives would then give everybody 10 km for seconds. Both conditions together are rare among sound devices.

The last change does not end its kind. A liar that stays within the assistance's limit gives the inputs of a sound pair. Only a bound of 10 km for every small group's first 20 s would cover
that, and it would cost every restart in a small group its recovery.
