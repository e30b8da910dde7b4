# The bound reached back through a tunnel

**Found by:** tracing a train's waits at its stops.

**How it showed:** Riders had a pooled sound bound of 50 m three seconds after a tunnel, and stated 1,255 m for two more.

**Cause:** A faint device's own places have levels of 440 m, so a step of 830 m may be noise, and the track waits for three of them. Meanwhile the bound reached the place that the signal had left.

**Fix:** The bound reaches that place only if the signal was lost for under 4 s, or no ride explains the step. A sharp place already ended the old track at once. The hypothesis of a moved signal stays open either way.
