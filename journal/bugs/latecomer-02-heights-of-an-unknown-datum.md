# A height whose datum was not stated passed for one of the reader's own form

**Found by:** the tester `latecomer`, a model. The case of an older neighbour was known from [the fix before](pilot-02-heights-on-two-datums.md).

**How it showed:** Twelve hosts wrote `height_m`, and their guests `pressure_pa`. A guest with a reference was 23 m off in every fix, with a `height95_m` of 16, and had no floor.

**Cause:** To save bytes, a device with a plain height stated its datum only once it heard a pressure, and a guest sends no reports. The reader took an absent datum for its own. A daemon of ef1c6463 never states one.

**Fix:** Every height goes with its datum, which for a plain height is an empty section. That guest is now 0.2 m off, on the right floor.

**Tests:** `Datum.AGuestsPressure…` and `Wire.AnEmptyDatum…`.

**Cost:** One byte in each message with a height, or 0.4% of a link's load.

**Not taken:** The tester proposed that hosts state their datum while they have guests. But a guest also reads the multicasts of receivers that do not know of it.

## What failed: using no height without a datum

An absent datum now marks an old daemon, so 98ccfd1b counted such a neighbour as having no barometer. These are medians of one run each, of 12 receivers and 3 new guests on six floors, as real daemons:

| Old receivers, and their form | Whose fixes | Error in height, without and with that | Within `height95_m` | `bound_h_m` |
|---|---|---|---|---|
| 12, pressures that are 23 m off | Guests | 14.3 and 3.5 m | 66 and 100% | 75 and 128 m |
| 12, the guests' own form | Guests | 1.8 and 3.4 m | 100 and 100% | 73 and 91 m |
| 6, the others' form | Guests | 1.0 and 1.9 m | 100 and 100% | 54 and 56 m |
| 6, the others' form | New receivers | 1.1 and 3.1 m | 100 and 100% | 59 and 66 m |

The tester `scout`, a model, then found a worse case in a plain upgrade, with one form for all. Ten old receivers stood in a lobby, and five new devices on a deck 40 m above.
The flat layout took the rise for distance, and the pool's height made the five disown their exact barometers. They were 40 m off in height and 13 to 30 m across, where they had been 0.3 and 2 m off.

That is commoner than mixed forms, so this part was undone, and `Datum.OpenSuchAPeer…` stays an expected failure. Ranges still level an old neighbour whose form is far off: at 60 m, every height was within `height95_m`.
