# `canopy generate` wrote over the navigation file that it read

**Found by:** the tester `files`, a model.

**How it showed:** With `navigation = "site.rnx"` and `--out site`, a file of 4,898 records became one of 666, with exit code 0.

**Cause:** Each output was renamed over whatever had its name.

**Fix:** An output that is the same file as an input is refused, unless it would come out byte for byte the same. So is any file
that an earlier `canopy generate` did not make. A search of every remove, truncate and rename in the source found the same fault
in `report --out`, `sweep --out`, `hunt`'s totals, `plan --out`, a feeder's shared file, and the `.new` drafts of key files. Each
now replaces only a file of its own kind.

**Test:** `Generate.SparesTheScenariosOwnInputs`, `Generate.SparesFilesThatItDidNotMake`,
`Results.NoCommandWritesOverAFileOfAnotherKind` and `Feeder.ReplacesAnEarlierFeedersFileAndNoOther`.

**Cost:** A script that wrote a report over an unrelated file must delete that file first.

**Tried:** Nothing else was tried.
