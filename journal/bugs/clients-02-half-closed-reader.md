# A stalled reader that had shut down its sending side was never dropped

**Found by:** The tester `clients`, a model.

**How it showed:** A reader such as `ncat` with no input stalled for 20 s, and then read 20 old fixes, in NMEA marked as valid.

**Cause:** The daemon believed the kernel's count of the reader's unread bytes only for an established socket, and a half-closed
one is in `FIN_WAIT2`. It also took `POLLRDHUP` for a reader that had gone.

**Fix:** Any state but a listener's counts. A reader has gone only on `POLLHUP` or an error, or once no process holds its socket.

**Test:** `Ports.ReaderThatHasShutDownItsSendingSideIsTreatedLikeAnyOther`.

**Cost:** None measured. The queue of a reader in another network namespace still cannot be seen, and the manual now says so.
