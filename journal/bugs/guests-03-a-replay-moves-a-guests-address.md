# A replayed request moved a guest's address

**Found by:** Reading the code.

**Cause:** A request with a wrong stamp is answered, since only that can set a guest's clock. The host also kept its source address, so whoever replayed an old one drew away that guest's unicasts until its next request.

**Fix:** Such a request sets the address only of a guest without a pass.

**Test:** `Desk.AnOldRequestBuysNoRangingAndDoesNotMoveItsGuestsAddress`.
