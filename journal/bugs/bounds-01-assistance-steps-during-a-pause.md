# A step of the assistance moved the witnessed place

**Found by:** the tester `bounds`, a model.

**How it showed:** Wrong assistance of 250 m began during a pause of 35 s, and the bound then broke 5 times over. A drift in steps of 50 m
did the same without a pause, and so did a step that cancelled a ride in a tunnel.

**Cause:** Each step was compared with a threshold by itself, and the threshold grew with the time since the last one. What passed was
never counted again.

**Fix:** The mean is carried two ways, by the assistance and by reckoning, and the region always holds both, so no threshold drops
anything. After a loss of the signal it grows by the fastest ride. See [the design](../position/rides-that-nothing-shows.md).

**Test:** `liars/assistance_steps_during_a_pause.toml`, `liars/ride_and_wrong_assistance_cancel.toml` and
`OwnSignalTest.TheWitnessedPlaceHoldsWhileTheAssistanceDriftsOrStepsDuringAPause`.

**Cost:** A device that loses its witnesses and then its signal has a growing bound while it stays in the crowd.

**What failed:** Nothing was tried and dropped.
