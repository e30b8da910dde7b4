# An erased data folder undid a revocation

**Found by:** a model that listed the manual's promises and caveats.

**How it showed:** The manual admitted that a daemon with an erased data folder takes any genuine list, however old.

**Cause:** The only record of the lists was in that folder.

**Fix:** The record has a second copy, beside the key or where `--key-record` says, and the service keeps it in a folder of its
own. Either copy restores the other.

**Test:** `Keys.ARevocationOutlastsAnErasedDataFolderOrADamagedCopyOfTheRecord`.

**Cost:** One more small file. A device that loses both copies and is given an old list cannot be told from a new device that has
not yet heard of the revocation.

**Tried:** Lists that expire would cut off a network whose operator is away. Taking a peer's word for a newer revision would let
one member silence the rest.
