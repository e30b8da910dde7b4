# A true track that scored nothing passed

**Found by:** the tester `files`, a model.

**How it showed:** A track in Unix seconds, 1.1 km from every fix, gave exit code 0 and no message.

**Cause:** A second without truth was not counted anywhere.

**Fix:** Each receiver's seconds without truth are named, and a track that holds none of them is a fault, with both spans of
epochs.

**Test:** `Pooling.ATrueTrackThatScoresNothingFails`.

**Cost:** None.
