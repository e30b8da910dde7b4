# A guest with a pressure is off in height among hosts with plain heights

**Found by:** the tester `latecomer`, a model.

**How it showed:** Twelve hosts wrote `height_m`, and a guest wrote `pressure_pa` with a true reference. It was 23 m off in every fix, with a `height95_m` of 16. No bound broke.

**Cause:** By reading: a host [states its datum](pilot-02-heights-on-two-datums.md) only once it has heard of a pressure, and a guest sends no reports. The guest takes an absent datum for its own.

**Fix:** None yet. It was found too late to test one. Hosts could state their datum whenever they have guests.

**Test:** `Datum.OpenAGuests…`, an expected failure.
