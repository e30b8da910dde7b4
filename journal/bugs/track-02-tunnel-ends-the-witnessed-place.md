# One tunnel took a witnessed rider's bound to 10 km for good

**Found by:** the tester `riders`, a model.

**How it showed:** A rider that witnesses had placed kept about twice its solo bound, until it lost its signal for 4 s. Its region then grew by 100 m a second for ever, from the time of the witnesses.

**Cause:** The loss ended the signal's offset from the device, and only witnesses could give a new one.

**Fix:** The place remembers its last region, and grows from there. When the signal is back, that region gives its new offset, which holds once the signal has travelled.
A tunnel adds 100 m for each of its seconds, and nothing after it.

**Test:** `OwnSignalTest.ATunnelWidensARidersPlaceOnlyByWhatItCanHide`: about 1,000 m after a tunnel of 6 s, where the region had passed 20 km.

**Cost:** None known. The solo bound is not won back.

**What failed:** All on paper.
- Trusting an assistance that follows and stood still through the tunnel. `liars/tunnel_hides_a_jump_and_its_ride.toml` has just those inputs, and breaks the bound of
  version 0.2.0 by 7.7 times. It is now the twin of `open/tunnel_on_a_thin_link.toml`. The earlier twin's assistance showed its ride.
- Giving a device that was never witnessed the region about its track. Clause (b) covers a jump of a signal that was already moved, so only the assistance holds that device.
- Lowering the latch when witnesses agree with the signal. A second jump can end at any offset, and a rider can reach the antenna.
