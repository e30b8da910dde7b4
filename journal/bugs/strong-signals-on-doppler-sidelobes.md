# A strong signal stayed on a Doppler sidelobe

**How it showed.** In two ways. After a step of 0.11 ppm, lone devices at 45 dB-Hz had few fixes for up to 25 s, some with a false velocity. And behind a tuner that is up to 500 Hz off, such devices took up to 30 s
for their first fix. We met the second while tracing [seeds that were worse than alone](seeds-worse-than-alone.md).

**Cause.** Searches start when the signal is lost, and a strong signal is not lost. At 200 Hz off it still has a 300th of its power, which gives solutions and even fixes.

**Fix.** Three signs now start a search.

| Sign | Search | By itself |
|---|---|---|
| A fifth of the Doppler shifts fit no motion | Velocity and rate | Availability in the 15 s after the step rose to 63%. All shifts wrap alike at first, so this sign comes late |
| The power of a signal over 30 dB-Hz falls tenfold at once | The same | With the first, over 85% |
| The first round has a find, behind a tuner that may be off | Carrier | See below |

Each row has 24 lone devices under three skies, for 24 s.

| Signal, tuner | First fix later than 10 s | Fixes |
|---|---|---|
| 42 to 47 dB-Hz, 500 Hz | 9, now 1 | 343, now 464 |
| 38 to 43 in harsh echoes, 500 Hz | 4, now 2 | 384, now 417 |
| 30 to 35, 500 Hz | 0, now 0 | 478, now 481 |
| 42 to 47, 1,200 Hz | 4, now 1 | 420, now 454 |

**Tests.** `Velocity.IsNotMadeUpByASmallStepOfTheOscillatorOnAStrongSignal` and `Tuner.IsFoundAtOnceUnderAStrongSignal`.

**Cost.** One carrier search at a start, which is three epochs' CPU. A real fade of a strong signal by 10 dB or more now draws two or three searches that find nothing.

**Still open.** The carrier search gives the whole offset to the tuner. The code then runs from the carrier until the clock's model splits the two, and in harsh echoes that took one device 18 s.
