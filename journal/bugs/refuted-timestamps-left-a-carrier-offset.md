# Refuted timestamps left a carrier offset behind

**Found by** `Sweep.AQuickSliceBreaksNoPromise`, on seed 6, once a new order of ranging requests had redrawn that world. The fault is older.

**It showed** as a device that was silent for 120 s among tracking peers, until a restart. Alone it had a fix after 4 s.

**Cause.** Its ranging radio ran 3.9 ppm off its samples. It took its peers' clock at the radio's rate, and kept its own signal by a carrier offset of 6 kHz. One fix that knew the time then stored that offset as the tuner's.
In the same epoch the timestamps were refuted, and the device started again from its assistance. But the assistance's reference kept the offset, so every search was centred 6 kHz off the signal.

**Fix.** Refuting the timestamps also forgets the tuner's offset. The searches cover a true one, as at a cold start.

**Tests.** That seed, and `Tracker.KeepsNoCarrierOffset…`, which both fail without the fix. A shorter copy of the scenario draws other devices, so it was not kept.
