# Real daemons lost a third of their good fixes on a machine that was mostly idle

**Found by:** comparing the metro's lines in real and virtual time.

**How it showed:** 42% good fixes against 61%, and none at 20 devices a core, with almost nothing missed.

**Cause:** A wait for a core passed for a slow processor, a slow link and a slow disk, and each remedy made devices send or answer earlier. That ages the evidence against a ride.

**Fix:** [The four causes are told apart](../system/waiting-for-a-core.md).

**Test:** `SharedCore.*`, `SlowCpu.ADeviceWithoutACore…`, `ArrivalStamp.*` and `ThreadedLog.SaysHowLong…`.
