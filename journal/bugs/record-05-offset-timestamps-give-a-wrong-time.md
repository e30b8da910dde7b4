# Timestamps that were offset from the samples gave a wrong time and a false deadline

**Found by** the tester `record`, a model.

**How it showed.** A newcomer's ranging timestamps were 128 ms ahead of its samples. It took its peers' time through them, and every fix came 311 ms after its window, as timely.

**Cause.** A time from peers is a time on the clock of the timestamps. The only test of that clock compared code phases, which repeat every millisecond. Once the peers' pilots
had settled the time, the device never read its own again.

**Fix.** The solver keeps a second range of the time, from the own signal alone, and knows whether peers entered the first. If they did, the deadline and the names of epochs rest on
the device's own requests for ranging, on that second range, or on an assistance that agrees. While the requests do not show the offset to be nil, the device keeps reading its own
signal, and a time that differs from the peers' refutes the timestamps. docs/receiver.md has the rules.

**Tests.** `DeafDevice.*` and `TimeSolver.TheOwnSignalRefutesATimeThatOffsetTimestampsGave`.

**Cost.** None where results answer requests at once. Elsewhere a device without signal answers earlier by the assistance's limit, and at the default limit starts 8 s later. It gives
no output if its assistance is wrong too, or vaguer than 0.5 s: nothing then bounds the offset. It also searches the secondary codes in one epoch of eight.

**What failed.** The first rule held the assistance against the clock. With an offset of a whole second, each find of the own search moved the clock to where the assistance allows
it, so the wrong time was never given up. It is now held against the time. That trace also showed a lead of a second, with which one epoch was fused dozens of times in a row.
With an offset of 40.61 ms the device seemed deaf, had to answer before its clock ended the window, and so withheld every line. A line may now leave once the window *can* have ended, as behind late
samples, and a device that seems deaf searches the other clocks.

**Set aside.** When a result or a report arrives bounds the offset only from below, which is the harmless side. To demand the own signal would take every fix from a deaf device.
