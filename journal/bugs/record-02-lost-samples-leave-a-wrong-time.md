# After one overflow of the radio, the time was wrong for up to 30 s

**Found by** the tester `record`, a model.

**How it showed.** Live daemons lost 64 to 128 ms once. From 5 s later, 58 of 146 fixes had a wrong time and were over 15 m off.

**Cause.** The device corrected its clock for the loss within a second. The front end noticed the loss after 2 s and moved its count on, which was a second step that nothing announced.
The pilots had just pinned the time, and a new pin was taken to be as weak as a pin can be, so it outlasted 18 epochs without any pilot.

**Fix.** The front end reports such a skip, and a suspend of the host too. The range of the time then covers the step, and only later evidence narrows it. A pin starts with half the
strength that its search saw, so a strong one ends in the first epoch without pilots.

**Tests.** `DeafDevice.DoubtsTheTimeAfterABreakInTheCountOfItsSamples`, `PilotLock.AStrongPinEndsAtOnceIfThePilotsDoNotShowThere` and
`Receiver.TellsOnceOfFramesThatWereSkippedSinceItAttached`. In the report's run, none of 153 fixes is wrong.

**Cost.** In that run a loss cost 2 to 4 epochs, and once 8.
