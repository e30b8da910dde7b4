# Without `proj-data`, NMEA gave the ellipsoidal height as that above sea level

**Found by:** a model that listed the manual's caveats.

**How it showed:** GGA's altitude was off by up to 107 m, with a separation of 0.

**Cause:** The ellipsoid stood in for the missing geoid.

**Fix:** Both fields are empty then, as JSON leaves out `height_msl_m`.

**Test:** `Nmea.WithoutTheGeoidThereIsNoAltitude`.

**Cost:** An install without `proj-data` has no height in NMEA. `./run` and the package install it.

**What failed:** Nothing.
