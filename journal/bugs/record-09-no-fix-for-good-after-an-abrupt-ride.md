# An abrupt stop ended a lone device's fixes

**Found by:** the tester `record`, a model.

**How it showed:** After a ride at 35 m/s that stopped at once, up to 8 of 16 daemons found the signal again and refused it for good.

**Cause:** The track ran on through the stop. The first sighting was too vague to show that, but ended the loss, so the next sharp one
seemed to leap.

**Fix:** Each place of the track keeps the rides that may have passed since it was taken, and a vague sighting shows none of them. Outside
a crowd no refusal lasts.

One daemon in 16 then still had no fix, since it was searching. A find of a few satellites had replaced its reference, and the cold
search had forgotten the oscillator's rate. The search now keeps the last proven rate, and also tries a vehicle that has stopped.

**Test:** `OwnSignalTest.AVagueSightingAfterAnAbruptStopMakesNoLeapOfTheSharpOnes`, and
`AbruptRide.ALoneDeviceWithAConstantAssistanceSoonFindsItsSignalAgain`, whose availability rose from 42% to 87%. Twenty devices at
15 to 20 dB-Hz with the daemon's limits have good fixes 7 s after a tunnel of 55 s, where they took 31 s (one virtual run).

**Cost:** If the oscillator's frequency steps during a loss, only one round in four can find the signal. That was not measured.

**What failed:** Taking the rate when the first round is planned changed little, because a false find usually comes before it.
