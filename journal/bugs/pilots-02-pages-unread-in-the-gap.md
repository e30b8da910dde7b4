# A device with Galileo alone kept a time that was 100 ms off

**Found by** `WithoutGps.GalileoSeesAHiddenStepOfOnePeriod`, once lone strong devices began to skip the start of their windows. It was in no release.

**Cause.** A page starts 80 ms into the window. It was read only in windows without a gap, so a device that slept there never checked its time.

**Fix.** Pages are read whatever the gap, and the front end stays awake while the time rests on them.
