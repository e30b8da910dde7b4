# After a full disk, a restart brought an older bulletin back

**Found by:** the tester `warden`, a model.

**How it showed:** A new bulletin came while the disk was full. After an orderly restart, fixes named a floor that it had withdrawn.

**Cause:** Neither the bulletin nor its heads could be written, and the older file stayed.

**Fix:** The heads have room set aside from the daemon's start, as the record of revocations has. They keep the older file out.

**Test:** `Bulletins.AFullDiskBringsNoOlderOneBack`.

**Cost:** 32 KiB of disk. After such a restart the device has no bulletin until a file or a peer gives it the newer one.

**What failed:** Deleting the older file was rejected on paper, since a peer could hand the same bulletin back.
