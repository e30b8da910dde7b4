# Guests push their hosts over the budget (open)

**Found by:** the tester `equipment`, a model.

**How it showed:** Three receivers with 160 guests carried up to 36.7 kbit/s on links of 30. In virtual time it is 38.8, in bursts about 3 s apart.

**Cause:** Not fully traced. Each guest asks at a least pace that depends only on its own link, and a full host answers nothing.

**Fix:** None.

**Test:** None.

**Cost:** None.

**What failed:** Three changes, each on top of the last, on two seeds at 30 kbit/s. None was kept.

| Change | Busiest 5 s, kbit/s |
|---|---|
| A guest halves its least pace after each unanswered request | 36.5 |
| Hosts count the surplus requests against their bulletins' room | 35.4 |
| An idle guest saves up no requests | 36.6 |

The first alone held 160 guests within 60 kbit/s. Without bulletins the second still gave 31.6. A host that multicasts how often guests may ask is the next thing to try, and needs a new field on the wire.
