# An audited run with a large seed had no verdict

**Found by:** the tester `upkeep`, a model.

**How it showed:** With a seed of 2^63 or more, or U+007F in a venue's name, the run went to its end and could never be checked.

**Cause:** The scenario was recorded as TOML in JSON's spelling. TOML's integers are signed, and it wants that character escaped.

**Fix:** Such a seed is written and read in quotes, and the character is escaped. A path that is not UTF-8 has no spelling in TOML, and is refused by
name before the run.

**Test:** `Command.JudgesAnAuditWithAnySeedAndAnyName`.

**Cost:** None that was measured; no device code changed.

**What failed:** Nothing was tried and dropped.
