# `canopy generate` cut a day's navigation file down to a few hours

**Found by:** the tester `operator`, a model.

**How it showed:** `canopy generate day.toml --out day` replaced `day.rnx`, and another scenario on that file then failed.

**Cause:** The same as [files/05](files-05-generate-overwrites-its-input.md). Here the input had itself been made by `canopy
generate`, so knowing the maker is not enough.

**Fix:** The outputs are compared with the inputs by inode, which also covers links and other spellings of the path.

**Test:** `Generate.SparesTheScenariosOwnInputs`.

**Cost:** None that was measured; no path of a running device changed.

**Tried:** Nothing else was tried.
