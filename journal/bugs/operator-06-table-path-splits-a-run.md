# Machines ignored each other if the table of codes lay in another folder

**Found by:** the tester `operator`, a model.

**How it showed:** Two machines with identical files in folders of different names exchanged no datagram.

**Cause:** The run's hash left out the navigation file's path but kept the table's, and held the content of neither.

**Fix:** Both files count by a hash of their content, which `run.json` keeps as `machine.inputs`. Machines with different
navigation files are now told apart too.

**Test:** `RealRun.ARejoinKeepsTheLogsFromAnyFolderAndAnySlipInItIsRefused` compares the hash from two folders.

**Cost:** Each file is read once more at the start. Not measured.

**Tried:** Nothing else was tried.
