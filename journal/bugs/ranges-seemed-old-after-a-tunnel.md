# Ranges seemed old after a tunnel

**Found by:** The [ledger of the metro's lines](../position/ledger-of-the-lines.md).

**How it showed:** Without ranging timestamps, a train's reach was 60 to 100 m until the fifth second after its tunnel. Its peers' ranges seemed to be 0.5 s old, where they were 0.39 s.

**Cause:** A peer that does not know the time cannot stamp its messages, so each is taken to have had the usual delay. The highest of the last four such guesses dates its ranges. That is about 0.1 s too early, and it outlasted the peer's first true stamps by three seconds.
Riders also left their rounds of ranging when they lost the time, and a round loses requests while it moves back. Mending only that gained nothing.

**Fix:** The first stamp after a guess replaces the guesses. A device with distances alone keeps its round without the time. In the fourth second after the tunnel, 41 of 52 riders then had a good fix, where none had.

**Test:** `Survey.APeerThatKnowsTheTimeAgainIsDatedByItsFirstStamp`. The round has no test of its own.
