# On a starved link, the first devices that beacons bring were flooded

Suspected in the list of known bugs, and found by the aimed search once it could draw multicast without a list.

## How it showed

Forty devices started at once on 9.7 kbit/s. On 10 of 16 seeds one of them passed its budget, by 19% in the first that we saw. Of 120 random thin links by unicast, multicast and beacons, with churn and with budgets cut to a third, only that one failed.

## Cause

Beacons come slowly there, so every device knew the same few early speakers. All greeted those, or challenged them, as if its list were a fair draw.

## Fix

While most of a crowd may be unknown, a device sends no unasked greeting, and no challenge for want of a citation. All 16 seeds then passed, and so did 100 random thin links by beacons.
The test is `regressions/link/first_speakers_are_flooded.toml`. The later start on such links was not measured.

Holding back only the greetings left 2 of 80 links over their budget. Charging received beacons to the account, so that own sends yield to them, left 3 of 100.
