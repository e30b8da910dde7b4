# With a driver, a dozen options were ignored in silence

**Found by:** the tester `socket`, a model.

**How it showed:** A daemon with `--frontend` and a good `--navigation` file said `no_ephemeris`, and asked for such a file.

**Cause:** The options of the built-in front end were read only without a driver.

**Fix:** Each is refused by name beside `--frontend`.

**Test:** A case of the daemon's test of bad input, in `options_test.cpp`.

**Cost:** A config file that has both must lose those lines. The changelog has the step.
