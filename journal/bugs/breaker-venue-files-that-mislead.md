# `canopy bulletin sign` signed venue files that mislead devices

**Found by:** an independent tester, who tried an engineer's likely slips on the guide's venue file.

**How it showed:** Each of these was signed without a word. The effects are by reading the device's code.

| Slip | Effect |
|---|---|
| Each station numbers its anchors alike | A device keeps the first place of an id, so at every other station its ranges put it at the first |
| An anchor has a member's id | Ranges to that rider count as ranges to a surveyed place, and are lost to the layout |
| An empty file, as from a failed copy | Every floor and anchor of the network is withdrawn |
| `anchors_wrong` is as large as the number of anchors | Devices ignore them all |

**Cause:** Ids were compared only within a venue. The guide asked for more, and nothing enforced it.

**Fix:** The command refuses the first three, and says what follows from the fourth. Venues that overlap may still list one anchor at one place.

**Test:** `Bulletins.TheCommandRefusesVenuesThatWouldMisleadDevices`.
