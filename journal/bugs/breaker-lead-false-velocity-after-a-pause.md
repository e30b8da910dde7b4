# A standing device stated up to 80 m/s after a short pause

**Found by** the tester `breaker`, a model, in virtual runs.

**How it showed.** After a pause of 1 to 5 s, a strong device gave few fixes for up to 40 s. Those had a velocity of up to 80 m/s, and errors of up to three
times `radius95_m`. Their bounds held. Nine of 40 lone devices with a frequency limit of 2 ppm stated over 5 m/s. The tuner's offset was not needed.

**Cause.** There were two.

1. While blind, the tracker followed every change of the assistance's frequency, and took its ramp. At 2 ppm that frequency wanders by over 100 Hz, so the
   device came back on Doppler sidelobes. A daemon that is started by hand has a constant frequency, and never did this.
2. The search over velocity knew no other reason for a loss. With the rate wrong, it took a velocity that lined up some satellites. A step of the oscillator
   does this to any device.

**Fix.** The drift of the assistance's frequency is followed only if its wander stays within a block's 50 Hz, which is a limit of 0.21 ppm. Steps are followed as before.
The search over velocity also tries one shift for all satellites, and retunes if that fits better.

| 40 pauses | Fixes | Of them over 5 m/s |
|---|---|---|
| Before | 1,640 | 55 |
| The search alone | 1,664 | 16 |
| The tracker alone, or both | 1,702 | 0 |

After a step of 0.25 ppm, the search by itself raised the availability of 16 lone devices over the next 15 s from 68% to 91%.

**Tests.** `Velocity.IsNotMadeUpByAVagueFrequencyThatWandersDuringAPause` fails without the first fix, and `Velocity.IsNotMadeUpByAStepOfTheOscillatorThatTheAssistanceHides` without the second.

**Cost.** Behind a vague assistance, an oscillator that ramps in a tunnel must be found by a search, as behind a constant one.

**What failed.** Following the frequency up to a limit of 0.625 ppm, where it wanders as fast as an oscillator can ramp, left false velocities at 0.3 ppm and above.

**What was left.** A step of 0.1 to 0.15 ppm on a strong signal left over half of the satellites on sidelobes, so no search ran. That is [mended too](strong-signals-on-doppler-sidelobes.md).
