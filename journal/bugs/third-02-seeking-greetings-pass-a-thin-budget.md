# Open: neighbours that seek witnesses pass the budget of a device with a thinner link

**Found by:** the tester `third`, a model.

**How it showed:** In a crowd of 31 whose network dropped everything from the start, a device with `--link-kbit-s 10` was sent
15.8 kbit/s, where it had been sent 4.1.

**Cause:** A device whose bound rests on having heard no witnesses greets each silent neighbour every second, and pays from its
own places. It does not know that neighbour's budget. The checker ignores a smaller budget that a `link` event gives.

**Fix:** None yet.

**Test:** None yet.

**What failed:** Nothing was tried. The greetings mend [a broken bound](witnesses-02-long-list-finds-witnesses-late.md), which is
the worse bug.
