# Late peers kept a weak device from the time

**Found by:** the regression `late_links_widen_the_bound`, on its other seed, after changes to the search had redrawn its noise.

**How it showed:** A device at 14 to 19 dB-Hz, whose peers' messages took 0.7 to 3 s, was silent for 30 to 50 s. Alone it had a fix within 12 s. A trace showed solutions from its sixth second on, and no time.

**Cause:** A device with peers ends its part in time to send it, and so misses a third of a subframe's known bits. It read the whole subframe only if its ranging had no timestamps. This one had timestamps, but its peers' votes all came too late to be used.

**Fix:** It also reads the whole subframe while grids arrive and none has been timely for 3 s. Over 12 seeds of 15 devices, 11 took 18 s or more to their first fix, and now none takes over 13 s.
