# A storm's edge was taken for wrong satellites

**Seen.** `canopy hunt --first-seed 7100537 --count 1 --steps 3` at ef1c6463: the claim `ionosphere` was false by a factor of 1.45 on 17 devices for 2 s. No bound broke.

**Cause.** The storm had a negative level and a steep slope, so it delayed only five low satellites, by 10 to 34 m. In most seconds the surveyed receiver stated a bend of about 0.5 m a degree, which covered them.
In one second its fix lacked the two worst. Leaving out two more as wrong then left a calm sky, and it signed that plane with no bend. It rightly withheld the all-clear, but devices use a warning's plane too.

**Fix.** A sky that is calm only without some satellites gets no statement. The last one then ages, as it does when statements are withheld.

**Rejected, on paper.** Widening the bend to cover the outliers is also true, but one reflection on the roof would then widen every bound in the city.

**Test.** `SurveyedReceiver.StatesNoCalmPlaneWhenAStormsEdge…`. Three older tests demanded a statement that is not clear in such skies, and now accept none.
