# One channel for two signal modes

**Problem.** Bounds with a risk of 1e-7 need ten million fixes, and samples cost a device-second about 2 ms to make and
more to correlate. The sweeps therefore run on drawn correlator outputs. Whatever that mode leaves out, the sweeps never
test, and whatever it adds, the device gets tuned against.

**Choice.** Both modes read one description of the channel: for each 20 ms, each ray's amplitude, phase, frequency and
delay. The other way, a separate statistical model (a Rician amplitude for each block), was not built. It could only be
compared with samples in distribution, over long runs. With one channel the two modes have the *same* signal under
independent noise, so the mean of `sampled * conj(drawn)` must equal each mode's own power. That checks sign, phase, code
offset and bit edges at once, in 30 ms for each event.

**What the comparison found.** The first model agreed with samples to 1 to 2% on every event but the two kinds of
interference, where it had been written from reasoning alone.

- *A strong satellite's leak was twice too strong* above the floor: 2.04 against 0.96 from samples, in units of a block's
  noise, for a 50 dB-Hz satellite a whole number of kilohertz away. The cross-correlation itself was right. The wrong guess
  was that a strong satellite raises the measured noise floor by a fixed share. The sample correlator measures the floor
  after folding five milliseconds, so the satellite counts five times over exactly when it also leaks, and hardly at all
  otherwise. Dividing by the leak's own mean power gave 1.02. The same effect lowers a weak satellite's power less the floor,
  which the device would not have met in a sweep.
- *Jammers were harsher than samples.* The model kept the strongest tone that the canceller could overlook, however strong the
  jammer: 0.19 of the noise on a code's strongest line. Samples left 0.125 at 29 dB-Hz, and -0.02 from 31 dB-Hz up to
  83 dB-Hz. A cancelled tone is now gone. The threshold ties the model to the canceller, so a test sits on both sides of it.
- The sample noise had a variance of 0.994 and a kurtosis of 2.93. It is a sum of four uniform bytes bent by a cubic, and both
  constants were slightly off. They now come from the exact distribution.

**Scans.** A cold search asks for 2,048 lags of each block. The noise of many blocks is drawn at once from a gamma
distribution, which made ten blocks cost 6 µs. But leaks were added block by block, at every lag:

| Ten blocks | Leaks for each block | Leaks once for each scan |
|---|---|---|
| Three satellites at 45 dB-Hz | 642 µs | 7 µs |
| Every satellite at 40 to 45 dB-Hz | 3,967 µs | 35 µs |
| A jammer | 250 µs | 8 µs |

Every device under a repeater is in the second row. A leak keeps its lags while the two codes drift by under a quarter of a
chip, so its power is summed over blocks and spread over the lags once. That drops the cross terms between satellites, which
have a mean of zero. The drawn profile correlates 0.89 with the one from samples, each having its own noise.

**Samples.** Mixing four rays of each satellite into every millisecond would be most of the world's budget. The waveform is
built once for five milliseconds and added five times with the right carrier phase. Against a plain double-precision waveform the
error is 24 dB below the signal, in a test with a bit edge in its 10 ms; edges fall on multiples of 32 samples. A profile of a
real-time run then showed a lock shared by all threads and scalar set-up for each burst; taking them out went from 2.0 to 2.3 ms
down to 1.85 ms for 12 satellites.

**The outside judge** fixed on the first recording. With the weak-signal settings, which never declare a loss of lock and model no
troposphere, its median 3D error was 4 to 13 m and it gave as few as 5 fixes in 120 s. The world drops each satellite about once a minute, which those settings do not expect. With ordinary settings
it was 2.0 m. The weak-signal settings serve for the CPU comparison only. There GNSS-SDR cost 455 ms a second on a busy machine when
free to use every core, nearly half of it in the kernel, and 212 to 280 ms when pinned to one. A ratio against the unpinned figure flatters us.
