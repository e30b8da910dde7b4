# A crowd waits long for a bulletin at 30 kbit/s (open)

**Found by:** `ThinnestLink.OpenACrowdByBeaconsGetsABulletinIn40Seconds`, which is its test.

**How it shows:** The last of 30 devices has its ephemerides after 64 to 105 s, on seeds 1 to 6.

**Cause:** By the code, beacons and a few peers leave parcels only their least share of the link, a quarter. The rest is not traced.

**What failed:** Larger shares. None came near 40 s, so none was kept.

| Least share | The last device's wait, s |
|---|---|
| 0.30 | 59 to 97 |
| 0.33 | 57 to 87 |
| 0.37 | 48 to over 141 |
