# No counter showed that NMEA by UDP was held back

**Found by:** the tester `ferryman`, a model.

**How it showed:** A local reader stalled, and the daemon rightly sent only 3 epochs in 15 s. `canopy_clients_dropped_total` stayed 0, though the manual gives it for readers that fell behind.

**Cause:** Only streams were counted.

**Fix:** Each stall of a reader of datagrams counts once.

**Test:** `Datagrams.AReaderThatStalls…`. The tester's script now shows 1.

**Cost:** None.
