# Wrapped carriers gave a standing device a velocity

**Seen.** `canopy hunt --first-seed 7100415 --count 1 --steps 3` at ef1c6463: a standing device with GPS alone stated 9.7 m/s for one second, after a series of steps of its clock.

**Cause.** Three of its eight Doppler shifts were 42 to 46 Hz off, which is near the 50 Hz at which a block's carrier wraps. Together they fitted a motion with a deviation of 0.7 m/s and no misfit.
The pool said 0, but a device's own carriers overrule the pool's, since a rider may have left it. The own window did show the trouble: it left an older ride open, so it had not found its signal where it looked.

**Fix.** Such a window's carriers give a velocity far from the reference's only once that velocity has lasted, as the pool's must. After an abrupt start, a rider's velocity can therefore be absent for a second longer.

**Test.** The regression `clocks/wrapped_carriers_after_steps`.
