# A driver that stated no delay was taken to have none

**Found by:** the model that listed the promises.

**How it showed:** The list of promises marks it as a wrong result at the defaults: deadlines are late by the delay that nobody stated. The sample config also preset 0.1 s for any radio.

**Cause:** `Assistance::sample_delay_s` had a default of 0.

**Fix:** It has none, and the sample config leaves the value to the operator, so the daemon names what is missing. An empty field no longer implies that `time` is the host's present, since a driver may simply never have looked at it. The shared memory has a new version, so a driver that was built with the old default is refused.

**Test:** `Daemons.RunsBehindADriverOnlyIfItOrTheUserLimitsTheDelayOfItsSamples` and `Options.ShippedConfigFileIsValid`.

**Cost:** Drivers need one more line. The changelog has the step.
