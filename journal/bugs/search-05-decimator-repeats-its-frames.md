# A search made the decimator compute the same frames again and again

**Found by:** A model's profile of 40 devices on samples.

**Cause:** The decimator kept fewer frames than one step reads. So each pass over the window computed them anew, and asked the source for its samples again.

**Fix:** It keeps 320 frames, for 0.8 MB more. A device's first 8 s cost 0.53 s of CPU, and 0.70 before. The simulated world's share fell from 20.5 s to 1.9 s.

**Test:** None.
