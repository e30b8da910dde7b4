# Hectopascals passed for pascals

**Found by:** the tester `inputs`, a model.

**How it showed:** With 1005.9 as the pressure, 31 of 37 fixes missed their floor, by up to six storeys, with no message.

**Cause:** The least pressure was 1,000 Pa, which is the air at 26 km.

**Fix:** It is 30,000 Pa, and the message names the unit.

**Test:** `SensorLine.RefusesHectopascals`.

**Cost:** A barometer above 9 km must give `height_m`.

**What failed:** Nothing.
