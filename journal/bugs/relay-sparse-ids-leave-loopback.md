# Real-time runs with sparse ids had no peers

**Found by:** profiling `life/station` in real time, whose daemons all fixed alone.

**Cause:** the runner gave each device the address 127.64.0.0 plus its id. An id from all 32 bits takes that out of loopback, where the kernel refuses it.
Lists of neighbours had always had such addresses. Runs without a list got them when the relay began to name each datagram's sender, so that a host can answer a guest.

**Fix:** the address comes from the device's place in the population. `RealRun.DevicesWithSparseIdsPool…` covers both kinds of run.
