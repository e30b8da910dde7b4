# A current gpsd reported 13 m for a fix whose bound was 11 km

**Found by:** The tester `specs`, a model.

**How it showed:** Under a repeater, gpsd 3.27 gave an `eph` of 13 m for a position that was 627 m off.

**Cause:** The bound travels as a dilution, here 589. From 3.26, gpsd drops one over 89.99 and uses the satellites' geometry.
Trying this showed a second fault, in 3.22 too: gpsd's `sep` came from the dilution of the epoch before, and was 57 m beside a
bound of 1,000 m.

**Fix:** Dilutions stop at 89.9. A fix whose bounds need more, which is over 1,708 m for both together, is marked invalid in NMEA.
A PGRME sentence carries the bounds, and gpsd takes `sep` from it, at about twice their size.

**Test:** `Nmea.FixThatNoDilutionCanDescribeIsInvalid`, `Nmea.GeometryThatGivesNoPositionHasADilutionThatGpsdTakes` and
`Nmea.Fix`.
`Gpsd.*` feeds a real gpsd, which `$GPSD` may name.

**Cost:** NMEA readers lose fixes with bounds over 1,708 m. JSON keeps them.

**What failed:** Putting GSA first mends `sep` in 3.22, but 3.27 then reports the old position again under the new dilution. PGRME
does not set `eph`, so it cannot carry the wide bounds.
