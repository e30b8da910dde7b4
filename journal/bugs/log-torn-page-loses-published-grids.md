# A torn page lost published grids

**Found by:** a model that read the log's stated assumptions.

**How it showed:** Destroying the page that was being written lost 13 published grids in one trial.

**Cause:** Frames are appended to a page that holds durable ones, and a disk writes whole pages. The `torn` disk spared synced bytes, so no test saw it.

**Fix:** Each write also copies the last page of frames to one of two mirrors behind the segment, in turn, under the same sync. A cut may take the page and that mirror, and the other has all that was durable. Mirrors are masked by their page's number, so a reader of format 3 finds each frame once. The `torn` disk now destroys whole pages half of the time.

**Test:** `Log.NoDurableGridOrStateIsLostThoughEveryPageThatAWriteTouchesIs`, and the older tests of power cuts on the harsher disk.

**Cost:** A sync writes two pages for one, and a segment has 8 KiB more until it is full. Earlier releases count its mirrors as damaged bytes. Flash whose pages are larger than 4 KiB can still lose more.

**What failed:** A page for each sync would take 7 MB or more for the log's 700 KiB. Writing the last page to two places by turns costs no second page, but shows frames twice to every other reader. Keeping the mirrors of full segments passed the log's limit of size.
