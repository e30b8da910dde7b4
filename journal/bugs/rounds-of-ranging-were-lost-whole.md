# Rounds of ranging were lost whole

**Found by:** a trace of each request on hand-started daemons.

**How it showed:** Guests and hosts made no range at all in up to a tenth of their seconds. A guest's bound was then 100 m wider. Virtual time, where no step is late, never showed it.

**Cause:** The radio takes eight requests in any second, so a round can never come sooner than the last one did. Each late step added to its slip: 3 ms a second on a guest, and up to 20 ms on a host, which correlated first.
Past 50 ms the whole round was left out. A driver that read a round sooner than the last one dropped all of it too.

**Fix:** A round that is due goes before the step's other work. One that has slipped gives up one request for each 30 ms. Its requests are at least 3 ms apart, so a driver drops only the first one or two. Anchors are asked in the same way.

**Test:** `RangingPace.NoRoundIsLost…`.

**What is left:** No gain is shown for anchors behind a driver that drops. One run of `field-anchors` on overloaded cores gave small groups a median bound of 77 m, over 365 fixes.

**Cost:** In virtual time a lone rider's median bound among anchors grew from 53.7 to 55.1 m, and its good fixes fell from 88.1 to 86.3%, over skies 5301 to 5308. A round takes up to seven more steps of the device.
