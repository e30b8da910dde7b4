# A restart forgets a roof's warning

**Found by:** the tester `scout`, a model.

**How it showed:** One of two roofs warned and died. A device that restarted 34 s later used the other's all-clear, which its neighbours still refused. No bound broke.

**Cause:** [The hold of ten minutes](bailiff-03-a-warning-loses-to-calm-roofs.md) is only the expired statement in memory. It is not stored, and peers do not hand it on.

**Fix:** None was tried. **It is open.**

**Test:** The expected failure `Shelves.OpenAWarning…`.
