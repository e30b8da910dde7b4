# Guests push their hosts over the budget (partly open)

**Found by:** the tester `equipment`, a model.

**How it showed:** Three receivers with 160 guests carried up to 36.7 kbit/s on links of 30. In virtual time it is 38.8, in bursts about 3 s apart.

**Cause:** Guests saved up requests while they waited for hosts, and then all asked in step. A host also counted only a part of their requests, and spent the rest of its budget on their bulletins.

**Fix:** A waiting guest saves up only a second's requests, and so keeps its random phase. What guests send beyond the host's account comes out of the parcels that it sends to guests, and out of nothing that a receiver needs.

| Guests and link, on four seeds | Busiest 5 s before | Now |
|---|---|---|
| 100 at 30 kbit/s | 35.5 | 31.0 |
| 160 at 60 kbit/s | 62.6 | 48.6 |
| 160 at 30 kbit/s, without bulletins | 34.2 | 27.9 |
| 160 at 30 kbit/s | 38.8 | 33.6 |
| 300 at 30 kbit/s | 52.6 | 40.5 |

**Test:** `Guests.ManyKeepTheBudgetOfFewHosts`.

**Cost:** In the first 35 s, such a crowd has a fifth to a half fewer fixes. Ten guests at 30 kbit/s have 6% fewer.

**What failed:** Three earlier changes, each on top of the last, on two seeds at 30 kbit/s. None was kept.

| Change | Busiest 5 s, kbit/s |
|---|---|
| A guest halves its least pace after each unanswered request | 36.5 |
| Hosts count the surplus requests against their bulletins' room | 35.4 |
| An idle guest saves up no requests | 36.6 |

The first alone held 160 guests within 60 kbit/s. Without bulletins the second still gave 31.6.

On top of the fix, a guest that fell to a third of its pace after an unanswered request gave 31.8. It took a third of ten guests' fixes on a link with 30% loss, and was not kept.
A guest that saved up nothing started later on wide links too, and failed `Guests.AmongADozenReceivers…`.

## The tester's own case

A trace showed that a host answered two requests a second of twenty, and that the unanswered guests asked it again in waves 10 s apart. It had meanwhile spent its room on bulletins. Three changes followed, each on top of the last.
These are the busiest 5 s in kbit/s, on the worst of six seeds:

| Change | 100 guests | 160 | 300 |
|---|---|---|---|
| Before | 31.0 | 34.2 | 40.5, on four seeds |
| A guest shuffles the turns of hosts that have not answered | 30.6 | 32.6 | |
| A host remembers a surplus of requests for some seconds | 28.9 | 32.6 | |
| A host's messages say that it is thronged, and guests without its pass skip four turns in five | 27.7 | 28.1 | 30.6 |

It is an empty section, which earlier releases pass over. A flag in the terms came first, but they have no spare bit, and `Wire.StoredDatagramsOpen` failed.
The mean number of fixes in 35 s went from 270 to 308 with 100 guests, and from 237 to 247 with 160.

**Test:** `Guests.ManyKeepItOnTheThinnestLink…`. 600 guests still give about 32 in their first seconds, which is `Guests.OpenHundreds…`. Guests that ask by unicast alone are not told.
