# One reflection among five satellites gave fixes under an epoch 6 s ahead

**Found by** the tester `bounds`, a model.

**How it showed.** A lone device with five GPS satellites, one of them 8 km late, gave fixes 5 km off under epochs that had not begun.

**Cause.** Subframes start nearly alike, and the satellites' motion was to say which one it is. Five ranges counted as enough, but with the
time free they have nothing to spare, so one reflection fakes any time. The same claim let a reflection choose the wrong word, 600 ms off, under
a vague assistance. BeiDou's code, which repeats after 18 s, had no check of its period at all.

**Fix.** The motion now gives a range that holds the estimate of every subset without one satellite, or two with several systems, and without
the barometer. Words, subframes and pilots all ask that range, or the held time, to exclude their other periods. Where neither does, the device
reads the subframe's count: see [bounds-10](bounds-10-epochs-reused-after-a-time-6-s-off.md).

**Tests.** The regressions `clocks/reflection_fakes_a_subframe` and `clocks/reflection_fakes_a_word`; `MotionRange.*` and
`TimeSolver.PilotsDoNotSayWhichOfTheirPeriodsItIs`.

**Cost.** With five GPS satellites, words no longer give the time. The report's control keeps its 54 fixes. Under its sky, 12 devices at 15 to 20 dB-Hz
have the time 6 s later, 25 at 8 to 12 dB-Hz 12 s later, and of 12 lone ones at 15 to 20 dB-Hz, 6 have it within 70 s where 11 did (one virtual run each).
Galileo alone must rule out its periods of 100 ms in the same way. Of 12 strong devices under four skies, 3 have a fix within 45 s where 6 did.

**Set aside.** Asking for six or seven satellites would only make the coincidence rarer: the tester had already found a case with six.
Asking the motion alone for BeiDou's period delayed the time of a faint cluster by 6 to 12 s, since it has the pilots long before a solution. A count
of the satellites that show at all now serves there. Faint devices with offset tuners show too few even for that, and the regression `witnesses_with_offset_tuners` fell to 18 fixes.
One confirmed peer, which has ruled out the other periods itself, is therefore enough where the assistance agrees.
