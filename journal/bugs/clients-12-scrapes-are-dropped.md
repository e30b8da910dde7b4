# The metrics port dropped a scrape when eight more came

**Found by:** The tester `clients`, a model.

**How it showed:** Of 16 readers that connected together, 8 got no answer.

**Cause:** The port kept eight unfinished requests, and closed the oldest without a word.

**Fix:** It keeps 128, and the listener's queue is as long. One more ends the oldest with the code 503, so idle connections still
cannot block the port.

**Test:** `Ports.ScrapesThatConnectTogetherAreAllAnswered`.

**Cost:** Up to 128 descriptors on each of the two status ports.
