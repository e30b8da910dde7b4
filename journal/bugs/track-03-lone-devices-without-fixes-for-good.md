# Two paths left a sound, lone device without fixes for good

**Found by:** the developer `track`, a model, by reading.

**How it showed:** A rider that had left a crowd through a tunnel gave `own_signal_suspect` from 14 km beyond its constant assistance on, with a confidence of 0 from 10 km. A device with ten listed
peers that were all switched off never ended the refusal after a leap of its signal.

**Cause:** No bound over 25 km was given, though only the remembered region made it so wide. A list alone counted as a crowd whose peers might come to clear the signal.

**Fix:** Where a remembered region holds the device, the limit of 25 km applies to its bound for a sound signal. A refusal lasts only while some of the crowd is heard. Leaving the assistance's region halves the confidence.

**Test:** `MovedSignal.ARiderFarFromItsConstantAssistanceKeepsItsFixes`, and `OwnSignalTest.AListedCrowdThatIsNeverHeardDoesNotSilenceItForGood`.

**Cost:** A moved signal that is cut off from its crowd for 20 s gives fixes with a bound of 10 km, where it gave none.

**What failed:** Nothing was tried and dropped.
