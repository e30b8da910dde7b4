# A long dotted key crashed six commands

**Found by:** the tester `stress`, a model.

**How it showed:** A TOML key of 50,000 parts gave SIGSEGV in `run`, `plan`, `sweep`, `generate`, `pool` and `canopyd`.

**Cause:** The library limits nested values, but recurses over the parts of a key.

**Fix:** All of them, and `--set`, read through `toml_text::parse`. It refuses a key of more than 64 parts before the library sees it, and skips
strings and comments as it counts.

**Test:** `TomlText.RefusesAKeyWithTooManyPartsWhereverItStands` and `TomlText.TakesAnyNumberOfDotsInStringsCommentsAndLists`.

**Cost:** One more pass over a file of at most 1 MiB, not measured.

**What failed:** Nothing was tried and dropped.
