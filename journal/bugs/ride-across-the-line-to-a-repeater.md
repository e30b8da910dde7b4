# A repeater's signal vouched against a ride

**Found by:** a developer, a model, who was writing down why a sky position may tie a ride. [An earlier entry](riders-lead-pool-ride-under-a-repeater.md) had suspected it, tried four scenarios and let it be.

**How it showed:** A device stood at a repeater's antenna, 3.5 km from the repeater, and set off at 100 m/s across the line to it. Its next fix was outside its bound, and `pool_ride` was false by 1.21 times.
One of eight variants failed at 182d96dd. The hunts had never drawn a ride that stays at right angles to so distant a repeater.

**Cause:** The own window limited the ride under every hypothesis, also under that of a moved signal. A repeater's signal shows a ride only as a change of its delay, and this ride changed none.

**Fix:** [The signal's delay](../position/own-delay.md), which the ranging timestamps measure, now says how much of a ride the window can have missed. Without timestamps the window counts only while the own
sky position agrees with the layout, and the newest own ranges fit. Otherwise the ranges and the pool's power limit the ride, as for a deaf device.

**Left:** Without timestamps, the one fix before any range has shown the ride. It erred by about 1.6 times its bound. A sound device that stands there has the same inputs.
The design entry has what covering it would cost.

**Tests:** `regressions/repeaters/ride_across_the_line_to_a_repeater`, and `open/ride_under_a_repeater_without_timestamps` with its twin.

The case without timestamps [has since been mended](auditor-02-ride-without-timestamps.md).
