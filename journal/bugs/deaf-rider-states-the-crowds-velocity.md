# A deaf rider stated the velocity of the crowd that it passed

**Found by:** `canopy hunt`, aimed at devices without GPS. The fault is older, and shows with three systems too. No bound broke.

**How it showed:** riders at 0 to 4 dB-Hz already moved at 13 m/s when they started beside a strong standing crowd. In 2 of 12 seeds, one fix stated that its device stood still.

**Cause:** a device without carriers of its own takes its pool's velocity if ranges tie it to the pool within 100 m, and if its last three fixes had that velocity. Neither test had evidence here.
Fixes that did not exist counted as standing. And a young layout can miss a steady ride for ten seconds, so its guesses agree with one another, while its tie dips under 100 m by chance.

**Fix:** only a fix that was itself tied can confirm a later one's velocity. To count missing fixes as unknown mended one of the two seeds, and the rest of the rule the other.
`regressions/rides/deaf_riders_start_beside_a_crowd` has both seeds.

**Cost:** a device that is too faint for its own carriers states no velocity in its first three fixes, or in the three after a loose one.

**Left:** this is no proof. A ride of 8 to 10 m/s that a layout misses could stay under the 100 m for four fixes.
