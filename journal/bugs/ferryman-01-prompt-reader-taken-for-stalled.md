# A prompt TCP reader that lowered its buffer was taken for stalled

**Found by:** the tester `ferryman`, a model.

**How it showed:** On a public port, a reader lowered `SO_RCVBUF` after it had connected. It got two fixes and ten `missed` lines, and was dropped, even on the daemon's own machine.

**Cause:** It came with [the rule on the offered window](open-stalled-reader-on-another-machine.md). TCP never takes back room that it has offered, so such a window falls by each line until it has reached the new size. A stalled reader's does the same.

**Fix:** The window counts only for a reader whose queue the daemon cannot see.

**Test:** `PublicPort.TakesNoPromptReader…`. In the tester's script all three readers have all 18 fixes.

**Cost:** One more question to the kernel for each reader and line, on a public port.

**Still open:** On another machine the two windows are the same for the first dozen lines, and the stalled reader comes first. Such a reader must set its buffer before it connects.
