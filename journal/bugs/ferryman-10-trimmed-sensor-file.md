# Trimming the sensor file of a driver that does not append blinded the daemon

**Found by:** the tester `ferryman`, a model.

**How it showed:** After a trim at a month's offset, a receiver's bounds doubled for 20 s, and a guest had no fix for up to 20 s.

**Cause:** The driver keeps its offset, so the file begins with a hole of 8 GB. The daemon read and parsed all of it, and took no reading meanwhile.

**Fix:** At a zero byte, it asks the file system for the next data.

**Test:** `LineSource.SkipsTheHoleThatATrimLeaves`, which fails without the fix.

**Cost:** None. A file system without holes is read as before.
