# A navigation file of GPS alone narrowed the envelope

**Found by:** the tester `bounds`, a model.

**How it showed:** Devices that looked for three systems had a file of GPS alone. Under two reflections, 40 of 285 covered fixes
broke a bound, by up to 1.73 times.

**Cause:** `venue_limits` took the envelope's column from the satellites in the sky. The contract takes it from the systems that
are asked for. The device thus allowed for one wrong satellite and mild echoes where two and harsh ones are covered. The same
happened in mid-run if the other systems' records ran out.

**Fix:** A `Sky` now carries the systems that are sought, and the limits follow those. `canopyd --systems G` used to work only by
removing the other systems' records, so the device could not know what was asked; `device::Settings::systems` now tells it. A
fix's recorded alignment holds the set too, so that `replay` bounds it alike.

**Test:** `Navigation.TheSystemsThatAreSoughtSetTheEnvelope` in `tests/receiver/device`. Without the fix its claim
`wrong_satellites` is false.

**Cost:** With a file of GPS alone and the default systems, bounds are wider. `--systems G` gives the old ones. Nothing changes
with a mixed file. The alignments that `--audit` keeps have a new format number.

**What failed:** Nothing was tried and dropped. Making `covered` follow the records would have narrowed the promise.
