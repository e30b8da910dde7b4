# Likely errors miss a fault that no residual shows (open)

**Found by:** a model that read the journal for admitted holes.

**How it showed:** Lone devices with GPS alone, a blocked sky and one reflection of 40 m stated 48 points more confidence than they met.

**Cause:** The error's model had no outcome in which a range is a reflection.

**Fix, in part:** Each range has prior odds of being 20 to 150 m late, which its residual updates. One that the others cannot check keeps its prior.

| Odds for each range | Within `radius95_m` | Fixes that say 0.6 or more, of 348 | Their overclaim |
|---|---|---|---|
| 0 | 84% | 166 | 48 points |
| **0.02, kept** | 89% | 144 | 45 |
| 0.1 | 94% | 107 | 42 |

The last row would take a reflection for likelier than none in most skies. No prior mends the confidence, since the test draws the reflection every time.

**Test:** `LikelyError.Open…Hide` holds the radius, and stays an expected failure for the confidence.

**Cost:** Confidence in the other runs of that test file moved by about a point or less. No bound changes.

**Left:** The same change took only one point off [the worst concrete](journal-32-alone-in-concrete.md), from 32 to 31 under its worst sky. The wrong barometer and the dragged device were not tried again.
