# Confident fixes in a storm, and beside a reflection

**Found by** earlier testers, and by a hunt in which fixes that stated 0.9 or more were within 15 m in 4% of cases. All are models.

## A storm that the ranges show

**How it showed.** Eight devices under slopes of 2 m a degree east and north erred by 30 to 40 m, and stated a `confidence` of 0.96 to 0.99. Their sound bounds had already doubled for that storm.

**Cause.** Only the bound read the evidence of a storm. The likely error had the usual ionosphere.

**Fix.** The storm is one more outcome of the error. Its chance rises from 0 to 1 as the remembered log odds go from 1.5 to 4, and its size is 1.5 times the shift that a fitted plane shows.

**What failed.** With the fitted shift alone, `radius95_m` was no larger than the error, because every steep storm bends and a plane finds only part of it. Twice the shift made that radius three times the error.
With odds from 0.5 to 3, calm venues with the envelope's excess paths fell from 0.99 to as little as 0.72.

**Left.** A storm that the ranges do not show: a lone device under 2 m a degree or less, and any device's first two or three fixes. It has the inputs of a calm sky.

**Test.** `LikelyError.AllowsForAStormThatTheRangesShow`.

## A reflection among few satellites

**How it showed.** With GPS alone behind a wall, and one satellite 40 m late, 19% of all fixes stated 0.7 or more and erred by over 15 m.

**Cause.** Among six satellites some cannot be checked by the rest. The chance that one is a reflection then stays at its prior, which was 2%.

**Fix.** Few strong satellites mean walls, so the prior triples with each satellite under nine. That halves those fixes, to 9.5%.
A reflection also counted as a Gaussian of its size, which leaves nearly half of the positions within 15 m. As a shift it leaves almost none, and that takes the share to 7.5%.

**Cost.** Behind such a wall with no reflection, under 12 other skies, the mean confidence fell from 0.76 to 0.71, and the truth was 0.84. With a reflection of 20 to 150 m under 24 such skies, it was not too high before or after. So the fault lies in particular skies.

**What failed.** Odds of 3 to 1 for some reflection, under any sky, left only 5%. But a faint device with twelve satellites and no reflection then stated 0.61 for a true 0.71, and `Accuracy.ConfidenceAndRadiusHold…` allows 5 points.

**Left.** No prior suits both a venue that always has a reflection and one that never has, and their fixes have the same inputs. `LikelyError.TheSameConfidencesAreTooLowWithoutTheReflection` is the twin.
