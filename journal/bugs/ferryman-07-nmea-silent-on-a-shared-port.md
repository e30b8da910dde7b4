# After one stall, a reader that shared its NMEA port got no more epochs

**Found by:** the tester `ferryman`, a model.

**How it showed:** A compass sent to the same port, and the reader emptied its socket on a timer. After a stall of 2 s, 20 of 20 such readers got nothing for the remaining 42 s.

**Cause:** The port stopped watching the queue of a reader that was behind, and looked only once a second. Each look then found as many of the compass's datagrams, so the last words seemed unread for good.

**Fix:** It goes on watching.

**Test:** `Datagrams.AReaderThatSharesItsPort…`. In the tester's script all twelve readers have fixes again within two seconds.

**Cost:** Twenty looks a second for as long as a reader stalls.
