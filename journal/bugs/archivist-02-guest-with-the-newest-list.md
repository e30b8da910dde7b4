# A guest with a later list than its hosts got no line

**Found by:** the tester `archivist`, a model, who read the fix for revoked devices.

**How it showed:** While a second revocation was handed out, a guest that could read one host of five had no line in 48 s.

**Cause:** Only the device whose list is behind fell back to unicast, and no host offers a guest its messages.

**Fix:** A guest whose list has a message key also falls back, if a joined host's multicasts do not open and no message of its has come for 1.5 s.

**Test:** `LoneLink.AGuestWithALaterListThanAHostsAsksForUnicasts…`.

**Cost:** The guest stays on unicast for five minutes. In such a network, a forgery that meets a lost message does the same.

**What failed:** Falling back on any unreadable multicast would let one forged datagram do it at will.
