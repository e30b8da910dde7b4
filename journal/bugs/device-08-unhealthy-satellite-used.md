# Copies of a healthy record hid a warning

**Found by:** the testers `device` and `reader`, both models. It is `reader/04` too.

**How it showed:** With seven stations' files joined, the daemon said that it left out an unhealthy satellite, and used it in
every fix.

**Cause:** The message came from the whole file, but the device got each satellite's seven nearest records, counted before copies
were removed. `vetted` also removed only copies that stood side by side, so two messages with one toe kept all of theirs. A
sibling, which was suspected: a renewed file with under four healthy satellites was refused whole, so its warnings never reached
the device.

**Fix:** The file is vetted once, and `gnss::records_near` chooses from the result, for `canopyd` and `canopy pool` alike.
Warnings are counted apart from usable records, so no number of those hides one. A file that does not cover the time replaces no
record, but its warnings are added to those in force.

**Test:** `Rinex.NoNumberOfOtherRecordsHidesAWarning`, and `Assistant.FollowsTheNavigationFileThroughAStaleAndABrokenOne`.

**Cost:** The daemon holds two more copies of the file's records, off the path of the fixes. Not measured.

**What failed:** Vetting first, as both testers suggested, is not enough by itself: seven distinct uploads crowd out a warning
just as seven copies do.
