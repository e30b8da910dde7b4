# Lines came 2 s before their epochs ended, after a leap of the oscillator

**Found by:** the audit of promises, in its scenario `instants` with the seeds 91101 and 91102.

**How it showed:** One device of 30 whose oscillators leapt by 2 s gave three lines without a fix at once. The last was 1,973 ms early. Its client took the deadline from that line, and gave up three more epochs before they had ended.

**Cause:** The next assistance shows a leap, and normally comes before the next answer. When the leap fell between the two, the device rightly gave no fix, but judged by the leapt oscillator that the window had ended.

**Fix:** While the oscillator has outrun the host's clock and no newer assistance has come, the device gives no line, and leaves the epoch to its client. A pause moves both clocks, so it is answered as before.

**Test:** `DeafDevice.GivesNoLineByAnOscillatorThatHasLeapt…`, which fails without the fix.

**Cost:** A reader of the bare port learns of such an epoch up to a second later. Each reading of the oscillator now comes with one of the host's clock. No fix is lost, since none was given there.

**What failed:** On paper, withholding after anything that may be a leap would silence the line after each pause, which `Pause.OverTheEndOfAWindow…` requires. A host that gives no second clock keeps the old behaviour, and `canopyd` always gives one.
