# Galileo alone mostly gives no fix, and BeiDou alone loses a third

**Found by** the journal of the start without GPS. Both causes [have since been mended](../signal/one-pilot-system.md). The two tests still fail, on the geometry of their sky.

**How it shows.** Of twelve lone devices at 40 to 45 dB-Hz, under two seeds, none had a fix in 45 s with Galileo alone. With BeiDou alone 67% of the seconds had one.

**Cause,** traced on three devices. All find the signal in 2 s and hold it. Two things then stop them:

- **No bound, with either system.** Seven to ten residuals seldom give the odds of a million that rule out side peaks. Each pilot then gets the variance of a side peak, the level passes
  1 km, beyond which the peaks say nothing, and the reason is `bound_too_wide`. The traced solutions all had that reason. The step from the doubt to the level was read, not measured.
- **No time, with Galileo.** Its code repeats every 100 ms. All seven satellites give the time to 15 ms, but six give 45 ms, and a reflection must be allowed for.
  Five such deviations cover the neighbouring periods.

**Fix.** None. Neither was tried in code.

**What was set aside.**

- Letting the assistance choose Galileo's period beside the motion of all satellites. The envelope allows a reflection and a wrong assistance at once, which is how `bounds-04` and
  `bounds-10` came about. At the daemon's default limit of 0.2 s it would choose nothing.
- Galileo's page sync gives the second exactly, but the correlator has no data channel.
- Taking a strong peak near the middle of its taps as the main one. In the narrow band the main peak lies beyond the taps of a side peak, so this needs more taps or a second
  correlation, and a new hunt for false locks. It is the likeliest way to mend BeiDou.

**Tests.** `Open.StrongDevicesFixWithGalileoAlone` and `Open.StrongDevicesFixWithBeidouAlone`, both expected failures.

**A second attempt** ended BeiDou's refusals. [Sure peaks now give a level of any size](open-few-fixes-after-a-repeater.md), so two strong devices under eight skies have 420 fixes where they had 316, and 10
are refused for their bound. But only 149 have a bound under 250 m, as before, and both tests still fail.

A look at each peak's shape was tried in a model of eight echoes, at the envelope's limit for one system. The test was that both outer taps have under 0.35 of the middle one's power:

| Band | A main peak passes | A side peak that is highest in the middle passes |
|---|---|---|
| Narrow | 96% | 51% |
| Wide | 90% | 11% |

So in the narrow band it says nearly nothing, and in the wide one it gives odds of nine for each satellite on a side peak. Nothing limits a false lock to many such satellites, so it was not built.
Galileo still has no time under six of those skies, which only its data channel can mend.
