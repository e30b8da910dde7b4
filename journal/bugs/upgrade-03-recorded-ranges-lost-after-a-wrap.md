# A recording lost every range after its radio's first wrap

**Found by:** the tester `upgrade`, a model.

**How it showed:** Four recordings whose timestamps wrap every 17.2 s pooled in 0 of their last 80 device-seconds. Under b367a66 they pooled in 72.

**Cause:** Tokens replaced the following of a count, and a recording has no tokens. Its stamps were taken for the samples' own, and dropped once they were over 6 s behind or 50 ms ahead.

**Fix:** `RecordedStamps` follows the count with the code of b367a66, for `canopyd` and `canopy pool`. It hands each such exchange on as a dated distance, corrected for the rate of the peer's crystal. The least lag before the first wrap is taken off that date.

**Test:** `Sensors.ARecordingsTimestampsAreDatedThoughTheirCountWrapsOrLeads` holds every date to 50 ms, also behind a backlog.

**Cost:** The first exchange of each lap is lost, as before. A count that wraps within 3.5 s is still not followed: b367a66 dated it by live requests.

**What failed:** Dating by arrival was rejected, since a backlog would pass for fresh. The first fix gave the date as a token. Its test passed and the daemons still dropped all 312 ranges, since a device takes only tokens that it has issued.
