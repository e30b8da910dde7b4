# A slow device among two rooms lacks one fix that it has alone (open)

**Found by:** the regression `slow_device_is_silent_among_peers`, in its run with GPS alone.

**How it showed:** After the fixes of rooms, rides and beacons, device 13 says `unconfirmed` at 37 s. Alone it has a fix there, with a bound of 689 m. No bound breaks.

**Cause:** Not traced. The builds before those fixes all give a fix with 891 m. The reason means that neither its own part nor the pool without its suspects gave a bound.
The two venues have different skies, and GPS alone has few satellites for a clock and a wrong satellite in each, so that fix is the likely one. Switching off the new rule on late datagrams changed nothing.

**Fix:** None yet.

**Test:** That run is now the expected failure `open/slow_device_is_silent_among_peers_other_systems`, with its seed and a ceiling of one breach. The file's other runs pass.
