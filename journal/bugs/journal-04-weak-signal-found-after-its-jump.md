# A weak signal that jumped before it was found kept its solo bound

**Found by:** the project's own journal, and reproduced by the developer `track`, a model.

**How it showed:** A device at 18 to 20 dB-Hz had no samples for 10 s, and its signal then moved by 400 m, to within 200 m of the assistance's place. Every later fix broke its bound, by 7 times, on four seeds of four.

**Cause:** A signal that was first found after 10 s raised the latch only if it was strong or far from the assistance. Clause (b) asks for neither.

**Fix:** Every such signal raises it.

**Test:** `liars/weak_signal_found_after_its_jump.toml`, and `OwnSignalTest.ASignalThatIsFirstFoundAfterTenSecondsMayHaveJumpedWhereverItLies`.

**Cost:** A sound device that first places its own signal after 10 s has the same inputs, and states 10 km in a crowd without witnesses. On one seed each, `deep` kept its 98.8% of good fixes, and 20 devices with GPS
alone went from 87.0 to 86.8%. When those were cut off from each other, availability went from 30 to 27%, and with three systems from 76.0 to 75.8%.

**What failed:** Reproducing it by a weak signal alone. At 15 dB-Hz the device found it within 10 s on all six seeds whose assistance erred the right way.
