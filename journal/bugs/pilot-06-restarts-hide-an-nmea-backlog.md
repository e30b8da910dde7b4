# After a few restarts, a slow reader of datagrams got old fixes for good

**Found by:** the tester `pilot`, a model.

**How it showed:** An app read one datagram a second. After four restarts of the daemon, all its fixes were valid and 8 or 9 s old.

**Cause:** To [allow for other senders](laggard-02-shared-nmea-port.md), a port took the queue that it found as its baseline. What earlier ports had left unread thus never counted, and the baseline could creep.

**Fix:** One rule replaces the baseline. A queue is read in order, so a datagram has been read once the queue has fallen by as much as it then held. Other senders can hide a fall, so the port looks every 50 ms while one is unread.

**Test:** `Datagrams.WhatEarlierPortsLeftUnread…`. `Datagrams.APromptReaderGetsEveryEpochThough…` holds the other side.

**Cost:** One more look at the queue for most epochs, and twenty for a reader that polls once a second.
