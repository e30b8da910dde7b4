# A recording lost every range after its radio's first wrap

**Found by:** the tester `upgrade`, a model.

**How it showed:** Four recordings whose timestamps wrap every 17.2 s pooled in 0 of their last 80 device-seconds. Under b367a66 they pooled in 72.

**Cause:** Tokens replaced the following of a count, and a recording has no tokens. Its stamps were taken for the samples' own, and dropped once they were over 6 s behind or 50 ms ahead.

**Fix:** `RecordedStamps` follows the count with the code of b367a66, for `canopyd` and `canopy pool`. It gives each such exchange its date as a token, so the device needs nothing new. The least lag before the first wrap is taken off that date.

**Test:** `Sensors.ARecordingsTimestampsAreDatedThoughTheirCountWrapsOrLeads` holds every date to 50 ms, also behind a backlog.

**Cost:** The first exchange of each lap is lost, as before. A count that wraps within 3.5 s is still not followed: b367a66 dated it by live requests.

**What failed:** Dating by arrival was rejected, since a backlog would pass for fresh. Handing on plain distances would lose the correction for the peer's clock rate.
