# At a storm's edge, the roof's plane was too sure

**Found by:** the tester `equipment`, a model.

**How it showed:** A delay was 120 m off where at most 33 m was claimed. Of 115 random skies with a negative level and steep slopes, 16 had false claims.

**Cause:** The roof left out the satellites that the storm had reached, and signed the calm plane of the rest.

**Fix:** [An earlier change](storms-edge-taken-for-wrong-satellites.md) signs nothing there. That silence left devices their plain bounds, and now [makes them allow for the steepest storm](auditor-07-storm-without-a-statement.md). The tester's sky and 119 random ones of that kind, with one to three systems, then had no false claim in virtual time.

**Test:** `SurveyedReceiver.StatesNoCalmPlaneWhenAStormsEdge…`.

**Cost:** None of its own.

**What failed:** Nothing.
