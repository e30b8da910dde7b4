# One bad SigMF field refused a recording that an option made whole

**Found by:** the tester `files`, a model.

**How it showed:** A time of 1970, a swapped place or an unknown type refused the file even with `--time`, `--near` or `--format`.
Without a rate in the file, `--rate` came too late to judge its captures.

**Cause:** All metadata was validated before the options were applied.

**Fix:** The parser takes the type and the rate from the options first. An impossible time or place is named and counts as absent,
so a command that needs it asks for the option. A year before 1980 has a message of its own.

**Test:** `Describing.OptionsReplaceFieldsThatAreWrongOrMissing`, and `Describing.NamesAnImpossibleTimeOrPlaceAndDoesWithoutIt`.

**Cost:** None.
