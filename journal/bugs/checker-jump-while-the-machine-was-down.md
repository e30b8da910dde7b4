# A jump while a real machine was down counted as seen

**Found by:** the engineer `checker`, a model, by reading.

**How it showed:** A liar that began during a power loss made the device covered by clause (b), although no process had seen the
jump. A sound run could fail.

**Cause:** The envelope knew only the instant of a machine's return, and not the span before it.

**Fix:** The span under `down` counts as a `kill` that keeps the disk, by the same rule as the scenario's kills. It begins at the
last checkpoint, since nothing shows that the machine ran after it.

**Test:** `Command.AJumpWhileTheMachineWasDownIsNotTakenForSeen`.

**Cost:** A jump in the 10 s or so before a real crash may count as unseen.

**What failed:** Nothing else was tried.
