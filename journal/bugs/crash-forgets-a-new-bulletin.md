# A crash could take a device back to an older bulletin

**Found by:** a review of the journal, by a model.

**How it showed:** It was read and not run. A fix could rest on a new bulletin that neither the log nor a file held yet.

**Cause:** The bulletin was used at once, and written by another thread.

**Fix:** A running daemon uses a new bulletin once its files are written, or their write has failed.

**Test:** `Shelves.AHostCanKeepANewItemOutOfUseUntilItIsDurable`.

**Cost:** A new bulletin serves one write later.

**What failed:** On paper, waiting without end. A stalled disk would then keep withdrawn anchors in use, so the wait ends after 10 s. A crash on a disk that is stalled for longer can still forget the bulletin. [A full one no longer does](warden-04-full-disk-brings-an-older-bulletin-back.md).
