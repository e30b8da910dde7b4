# A rejoin with any slip in its command erased the machine's logs

**Found by:** the tester `operator`, a model.

**How it showed:** A machine that crashed was started again from a copy of its scenario in another folder. It joined as a stranger
and deleted all 91 durable grids of its devices.

**Cause:** The run's hash held the absolute path of the table of Galileo's codes. Behind that lay the real fault: a folder whose
hash differed was taken for an old run and cleared, so a missing `--audit` or a new `--start-at` did the same.

**Fix:** `Folder::clear` refuses an unfinished share, whoever calls it. A rejoin compares its scenario, the content of its files,
its options, hosts, index, start, name and build with `run.json`, and names what differs. `clear` also removes only the names that
a run writes, so an export that a user keeps in `outputs/` stays.

**Test:** `RealRun.ARejoinKeepsTheLogsFromAnyFolderAndAnySlipInItIsRefused` and `Folder.ReplacesAnEarlierRunButNotTheUsersFiles`.

**Cost:** After an interrupted run on many machines, the folders must be deleted before they take another run.

**Tried:** Refusing only when the start and hosts match was considered and dropped: the recipes compute the start from the clock,
so that is the likeliest slip.
