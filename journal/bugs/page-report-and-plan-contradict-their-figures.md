# The report and the plan contradicted their own figures

**Found by:** the tester `page`, a model.

**How it showed:**

- The report's "Worst venue" was the one that the checker rated best, at 93%. The true worst, at 4%, could not be chosen.
- Guests had no events and no waits, where the checker had 15 waits. A kill had "recovery 0 s" in a venue that never had good fixes.
- A broken sound bound had no number or mark, and "Back from a fault" led to a device that was never down.
- A plan quoted 255 anchors at 25% where 16 gave 50%, and said that anchors only narrow bounds while three took a hall from 97.5% to none. It advised guests a stronger signal.

**Cause:** The report kept a device in its first venue, and looked for guests' events under the name "guests of hall". The checker threw their waits by venue away, and any rate is within 3 points of none.
The plan kept the last number of anchors that it tried, and had one text for each cause.

**Fix:** The report counts each second where the checker does, and measures a fix that breaks only a sound bound against that. No recovery is given where there was nothing to recover.
The plan names the best number and those that do harm, and has its own advice for guests. Its page states the violations at the top.

**Test:** Three cases of `verdict_test.py`, `Figures.RecoveryAndRatesAroundAnEvent` and `Advice.SaysNothingThatThePlansFiguresRefute`.

**Cost:** None to a device.

**What failed:** An accelerometer seemed the first remedy for a guest's ride. Over two skies, beside two hosts, guests had no good fix with or without one, at 25 or 45 dB-Hz. Twelve hosts gave 62 to 70%, and an accelerometer then added 5 to 10 points. So more devices come first.
That sound anchors can widen a bound is still open.
