# A bulletin of 300 venues took minutes to spread (partly open)

**Found by:** the tester `steward`, a model.

**How it showed:** At 60 kbit/s, none of 13 daemons had floors within 134 s. Newcomers meanwhile waited up to 40 s for a fix.

**Cause:** The venues are one item of 50 kB, which is used only when whole. It was fetched at the least share of the link.

**Fix:** A device that has no venues sets aside a quarter of its link while it fetches many. The last of twelve devices has them after 90 s, where it took 177 s.

**Test:** `ManyVenues.Open…` holds that within 120 s, and expects to fail 20 s.

**Cost:** Fewer peers meanwhile: 9.0 for 9.8, as a mean over 150 s at 60 kbit/s.

**What stays:** The wait. Using each venue as it arrives would end it, and needs a new format. A share of 0.15 gained little. The newcomers' wait was not measured again.
