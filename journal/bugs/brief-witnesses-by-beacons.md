# Brief witnesses by beacons were heard, and forgotten

**Found by:** writing a twin for the row on brief witnesses, which gave their risk by beacons as "1e-2 or more".

**How it showed:** A lone device under a liar of 150 m, with `--multicast` at 30 kbit/s, had ten witnesses for 4 s at a loss of 60%. It broke its bound on 19 seeds of 24. On one of them it had even pooled a witness's grid.

**Cause:** The census let one brief sender stand for ten only in a crowd, and the device opened the hypothesis only in one. Beacons need 8 s to list ten, so it never listed six.

**Fix:** By beacons, a fresh sender that is heard for under 6 s may be one of ten, whatever the list's size. The device then counts as at the edge of a crowd. None of the 24 seeds breaks a bound, nor any of 390 more.

**Cost:** A sound group by beacons that hears a passer-by for under 6 s states 10 km until a crowd places it: `open/passer_by_heard_by_beacons`. A device that has been through a tunnel or a restart does so already.
Letting two lossy neighbours count too, as they do in a crowd, would have done that to every small group on a lossy link.

**Left:** If no datagram arrives at all, the device has the inputs of one that is alone. `BriefWitnesses.OpenByBeacons…` puts that chance at 8e-3 where the ten already know one another.
On about one seed in eleven the ten also passed the device's budget, and on 13 of 24 once the roll call found them sooner. They do not hear one another, so each sends every beacon to all, and ranges with this device alone.
Room for their beacons left 2 of 20 seeds over. With room for their ranging too, while a small group on a thin link has news, none of 36 is, and the worst is 28.9 kbit/s. That costs such a group about half of its peers for 8 s after an arrival.
The test is `link/ten_on_thin_links_find_one`.
