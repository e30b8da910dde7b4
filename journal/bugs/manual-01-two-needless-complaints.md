# Two needless complaints about sound input

**How they showed:** The manual's commands were run as written, and each kind of text input was given to its reader in the forms that editors and spreadsheets save.

- `canopyd --retract --data FOLDER` exited with 0, but printed "--id is required". The fallback for a spoilt config file repeated the error of the full parse, even where there was no config file.
- `canopy export` refused a file of outputs that had a line of spaces, though it skipped an empty line.

**Fixes:** The fallback repeats the error only with `--config`, and the reader skips any blank line. The tests are `Retracting.AsksForNothingButTheDataFolder` and `OutputFile.SkipsALineOfSpaces`.

**Left as they are:** Forms that JSON or TOML forbid are refused with their line. So is an integer that is written as `5.0` in a sensor or output line, since programs write those files.
