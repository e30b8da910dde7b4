# gpsd kept the last fix of a service that was killed whole

**Found by:** The tester `clients`, a model.

**How it showed:** The daemon and its NMEA process were killed together, and restarted in a tunnel. 25 s later gpsd still answered
with the old position, in mode 3.

**Cause:** The new port said nothing until the device had named an epoch. A daemon whose port alone was killed exited without a
word too.

**Fix:** Until its first line, the port sends invalid sentences every second, with a time that counts from 1980-01-06. The daemon
keeps the datagram socket, and sends them once if the port's process dies.

**Test:** `Publishing.NewNmeaPortTakesBackAnyOldFixEverySecond` and `Publishing.DaemonTakesBackTheFixOfAnNmeaPortThatWasKilled`.

**Cost:** Readers see invalid sentences with that date at each start. While both processes are dead or frozen, nobody can speak,
and gpsd keeps the fix.

**What failed:** Sentences with an empty time, as many receivers send, made a worse bug. gpsd 3.22 and 3.27 then stop trusting the
end of an epoch, and report later fixes before they have read GBS: `epx` was 13 m for a bound of 800 m. A GGA or an RMC alone does
the same. A GSA alone made 3.22 report nothing.
