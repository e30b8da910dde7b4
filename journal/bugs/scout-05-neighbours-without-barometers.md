# Neighbours without barometers make a device disown its exact one

**Found by:** the tester `scout`, a model.

**How it showed:** Five devices with exact barometers stood 40 m above ten that had none. Of their 129 fixes, 123 were about 38 m off in height, inside `height95_m` and the bounds. Three or four reported `ranging_disagrees`.

**Cause:** By reading: the rise is unmeasured, so the pool's height is the lobby's. `BarometerBias` takes that height for evidence against the barometer.

**Fix:** None was tried, since it came after the last change that could be tested. **It is open.** The pool's height should count as evidence only as far as the rise to the pool is measured.

**Later:** [It is mended](barometers-that-are-stuck-or-absent.md), and the world can make such a group.
