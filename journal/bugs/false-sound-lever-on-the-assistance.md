# A fix that rests on the assistance allowed for no wrong neighbour in its sound bounds

**Found by:** the regression `liar_on_a_busy_channel` with GPS alone, twice, when other changes redrew its noise. No bound broke.

**How it showed:** A deaf device's `sound_lever` was 260 m off, and claimed 230 m. Ten other seeds showed nothing. Nine changes of the channel's rate by under 2%, on the regression's own seed, gave this one.

**Cause:** The device had too few strong peers to trust, so its bound rested on the assistance. Such a fix needs no count of wrong peers, and set it to zero.
But it still states sound bounds, and those must hold while the peers that it names are sound. The liar was left out of the pool, and so was not named. Its sky position, the sharpest of four, had mirrored the layout.

**Fix:** That fix's geometry allows for the neighbours that it does not name, as the sound geometry of any other fix does. The run's worst claim went from 1.13 to 0.72, and two near misses from 0.82 and 0.79 to 0.50 and 0.60.

**Test:** `SoundBounds.AllowForALiarThatAFixOnTheAssistanceLeavesOut`. Without the fix, device 58 is 103 m off there and claims 92 m. It takes 25 s, since 48 runs of 12 to 18 devices came to no more than a fifth of the claim.
A change that redraws the noise can hide the fault from it, as one did.

**Cost:** The sound bounds of such fixes are wider. Their `bound_h_m` is 10 km either way. Four runs of this scenario kept all their fixes.

**Read, and not shown:** Other fixes take their sound bounds from the lowest rung of wrong peers. More unnamed neighbours than that can be wrong where a device hears many and pools few.
