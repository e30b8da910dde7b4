# Exact barometers named the wrong floor in a tower

**Found by:** the tester `inputs`, a model.

**How it showed:** On floors 25 and 45, all 342 fixes named the floor below. Heights were 5.9 and 4.6 m too low.

**Cause:** Heights came from the standard atmosphere, which is 2.4% colder than indoor air by the sea, and 5.9% at 1,600 m.

**Fix:** The height over the reference is that of air at 22 °C, or at the line's `temperature_c`.

**Test:** `SensorLine.GivesTheHeightOverAReferenceInIndoorAir`.

**Cost:** A shaft of cold air now needs `temperature_c`. Each 3 °C is 1% of the height over the reference.

**What failed:** Nothing in two pressures shows the temperature, so no default serves both. The tester's control has the standard atmosphere indoors, and now names the floor above.

The same two pressures come from a lower floor in colder air, so that control needs `temperature_c`. `SensorLine.NamesTheFloorOfATower…` holds both kinds of air.

## The other forms of the line

The tester `assessor`, a model, found the same wrong floors with `reference_error_m`, and with a `height_m` beside the reference's pressure. Only two pressures were corrected.
Every line with `reference_height_m` now is. A pressure whose reference has no height cannot be corrected, so that reference is not used.
`SensorLine.EveryFormOfAReferenceGivesTheSameHeight` tests it.
