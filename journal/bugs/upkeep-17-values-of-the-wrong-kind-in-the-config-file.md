# The config file refused `peers = []`, and took `audit = false` for a file

**Found by:** The tester `upkeep`, a model.

**How it showed:** The first gave an error that named no file. The second recorded every position in a file named `false`.

**Cause:** Any value was turned into text, and an empty list was passed on to the parser of options.

**Fix:** An empty list of peers is no peers. True or false for an option that takes a value, a list for one that takes none, any
other empty list and a key that comes in both spellings are refused, with the file and the line.

**Test:** `Options.ConfigFileTakesNoPeersAndNamesAValueOfTheWrongKind`.

**Cost:** Files with such a slip no longer start the daemon.
