# `canopy run` deleted a user's file inside `devices/1/`

**Found by:** a tester, a model, as a lead.

**How it showed:** The manual says that a user's files stay in a run's folder. Those inside `devices/N`, `archive/N` and `runner` went when the folder was used again.

**Cause:** Those folders were removed whole. So was a device's folder at a `kill` with an old or empty disk.

**Fix:** The runner removes only the names that it or a device writes, and a folder only once it is empty. Disk events copy, tear and erase only those names too.

**Test:** `Folder.KeepsTheUsersFilesInsideEveryFolderOfTheRun`, and `RealRun.ErasesEveryFileOfItsOwnAndNoneOfTheUsers`. The second also fails if a daemon in a run ever writes a name that the list lacks,
which would otherwise leak into the next run.

**Cost:** The list of names must follow the daemon. `runner/keys` and the runner's copies of old disks still go whole.

**Rejected:** A manifest of written files is missing after a killed run. Refusing such a folder would be safe, but needless.
