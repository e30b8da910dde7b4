# Timestamps that were a round ahead passed for answers to the next request, and fixes came late

**Found by:** the tester `pooler`, a model.

**How it showed:** A faint newcomer's ranging radio counted 128 ms ahead of its samples. With one peer and a stated delay of 50
ms, the device stated deadlines of up to 326 ms, and the client library handed on late fixes.

**Cause:** The claim "this result answers that request" was false. A result was matched to any request for its peer just before
it. Requests come every 126 ms and go round the peers, so an offset of about a round matches the next request every time, and
seems to prove an offset of a few milliseconds.

**Fix:** The bound holds only once no earlier requests fit the same results. A sound radio shows that with its first results,
before which nothing was asked. After a round without answers, which is also how a step of the offset looks, it must be shown
again. The device then leaves out turns by lot. Until it is shown, the deadline rests on the own signal or the assistance.

**Test:** `SteadyRequests.*`.

**Cost:** A device with its time from peers loses a third of its ranges for about a second after a round without answers.

**The second fix:** Results that all fell within 2 ms of requests were at first trusted without proof, which left an offset of exactly a round unseen.
`SteadyRequests.DoNotPassTimestampsThatAreExactlyARoundAhead` and `…DoNotPassThoseAfterAStepEither` showed bounds that were 116 to 620 ms too small.
Every radio now needs the proof, and they pass. That became affordable once [a lost result no longer ended the bound](ledger-02-lost-results-silence-a-faint-device.md).

**What failed:** On paper: leaving out every ninth turn is itself steady, so an offset of nine turns always fits. Marking a peer
as owing an answer never clears after a partition. Varying the pace by a few milliseconds is lost in the 40 ms that a radio may
take.

**Since then.** [A result echoes its request](../system/range-echoes-its-request.md), and the guessing above is gone. The test is `SteadyRequests.HoldAnyOffsetThoughItIsWholeRounds`.
