# The service's recipe gave every device the operator's key

**Found by:** a model that listed the manual's promises and caveats.

**How it showed:** The recipe ran `canopy keygen`, under which any device can pose as any other and none can be revoked.

**Cause:** It was written before devices had keys of their own.

**Fix:** The recipe installs a certified key and the member list.

**Test:** None of its own: `Keys.RunningDaemonsLoseNoFixToARevocationOrARoll` runs daemons on such files.

**Cost:** One more file to copy.

**Tried:** Nothing else was tried.
