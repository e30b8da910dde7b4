# Flat scores made the search for the best cell a hundred times slower

**Found by:** the developers `signal` and `load`, both models, in real runs, minutes after the change had landed.

**How it showed:** After a stall, each searching daemon spent up to 350 ms in one step. On a crowded core that cut the next scans short too, and a cold start never ended.

**Cause:** The search adds up the cells of each group whose limit reaches the best sum. A scan without samples has the same score everywhere, so every group tied with the best. The benchmark had only noise.

**Fix:** From the best's own clock on, a group must exceed the best. Where many groups stay open, as under a tone, their cells are first tried in vectors. Flat scores now take 0.3 of the old search's time, and the worst that we could make takes 1.7.

Both developers mended it at once, and the two mends together raised the least sum twice. That could miss a cell that was one above the first, so the second was taken out.

**Test:** `BestSum.FindsALoneCellThatIsOneAboveAllOthers` fails with both mends. No test times the search.

**On a crowded machine** it fed itself. A step that has run out of time skips its scans, which leaves flat scores, and their judgement cut the neighbours' scans short too.
With 120 real daemons on three cores, single steps lasted 15 to 28 s, and 92% of the seconds had no line. Virtual time counts a search's work by its size, so it shows none of that. Run an overloaded cold start on real processes after any change to the searches.
