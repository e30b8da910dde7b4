# The world's signal reached 10 ms into a tunnel

**Found by:** an aimed run in which a liar's signal of 50 dB-Hz faded on a whole second. It is `regressions/signal/strong_signal_ends_at_a_window`.

**How it showed:** the checker's `no_coasting` failed on one fix, whose satellites read 13 to 18 dB-Hz.

**Cause:** the device did not coast. The generator gives each slot of 20 ms the conditions of its middle, and slots follow the device's oscillator. So up to 10 ms of signal lay in a window that the truth called dark.
The 33 dB between the two readings are what about 3 ms of signal give.

**Fix:** a slot that touches a tunnel has the tunnel's conditions. That only takes signal away. The checker is unchanged.
