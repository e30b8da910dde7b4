# After a change of address, a killed daemon's NMEA fix was never taken back

**Found by:** the tester `vetter`, a model.

**How it showed:** The machine got a new address, and later both processes were killed. The reader's last word was a valid fix.

**Cause:** The waiting shell's socket was connected once, which tied it to the source address of that moment.

**Fix:** At each turn the port connects a fresh socket, and starts the shell anew if its source differs.

**Test:** `Datagrams.TheLastWordsOutlast…`.

**Cost:** Five more system calls at each turn. A kill within a second of the change is still not told.
