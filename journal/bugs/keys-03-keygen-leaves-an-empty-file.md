# `keygen` left an empty key file

**Found by:** a tester, a model.

**How it showed:** With no room to write, `canopy keygen` left an empty file, and a second try refused to replace it.

**Cause:** The file got its name before its content. A full tmpfs gave an error, and the file was removed. Under `ulimit -f 0` the write raised SIGXFSZ, which ended the process first. A kill could do the same.

**Fix:** The key is written as a draft, and renamed without replacing. The key commands ignore SIGXFSZ, so they name the cause and remove their drafts.

**Test:** `Keys.ALimitOnTheSizeOfFilesLeavesNoEmptyKey`. The earlier program leaves the empty file under the same limit.
