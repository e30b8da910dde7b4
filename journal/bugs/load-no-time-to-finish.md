# A very slow processor narrowed its bound until it was too late to answer

**Found by:** `OverloadedAtTheStart.*`, once the searches had become cheaper and its factor had risen to 156.

**How it showed:** 14 devices had 278 fixes in the last 336 epochs of four seeds.

**Cause:** The search for a narrower bound stopped when 7% of the margin was left, which is 27 ms. The work after it took 150 to 200.

**Fix:** A hurried device stops earlier by as much as it has lately needed. They now have 324, of which a part is due to lower counted costs.

**Test:** That one, unchanged.
