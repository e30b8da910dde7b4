# In a lift the velocity is zero, and every Doppler shift is wrong (open)

**Found by:** the tester `porter`, a model.

**How it shows:** A lone daemon that climbed at 8 m/s stated a velocity of zero, and Doppler shifts 23 Hz too low. At 17 m/s it stated up to 6 m/s sideways, and from 30 m/s most epochs had no fix. No bound broke.

**Cause:** By reading: `solve_motion` fits only east, north and the clock's rate, so most of a climb passes for the oscillator's offset. References, the layout and the simulated world have no vertical velocity either.

**Fix:** None. It needs a vertical state in that fit, held by the barometer's rate, and a world that can lift a device.

**Test:** `Accuracy.OpenAClimbShowsInTheVelocity`, on one fix's images.

**What failed:** Nothing was tried.
