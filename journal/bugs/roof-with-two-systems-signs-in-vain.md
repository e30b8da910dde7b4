# A roof with two systems signs all-clears that no device uses

**Open in part.**

**Found by:** the tester `steward`, a model, in chaos runs with 300 venues.

**How it showed:** Every device ended with `all_clear` 0. The roof was signing, and its status had no problem.

**Cause:** Neither the faults nor the venues are needed: a roof and a `--solo` device that reads its file show the same. That roof had GPS and BeiDou only.
A device ignores an all-clear that leaves more than 2.5 m a degree of the slope open, since its own hypothesis of a storm is then as good. What is open is the bias and 5.5 deviations.

| The roof's systems, on real daemons | Deviation of the vaguer slope | Left open | Readings with `all_clear` 1 |
|---|---|---|---|
| GPS and BeiDou | 1.0 to 1.2 m a degree | 5.8 or more | 0 of 12 |
| All three | 0.35 to 0.37 | 2.0 to 2.3 | 12 of 12 |

In virtual time, on 13 skies of one day, a device used no statement under 4 skies with two systems, and hardly any under a fifth. With three systems it used them under all 13.

So the devices are right, and the chaos script did not follow the guide, which asks for three systems. That run therefore did not show all-clears in use under faults.
The bug is that a roof without `--galileo-codes` is in this state, and nothing tells its operator that its statements are useless.

**Fix:** The roof now judges its all-clears as a device does. If they are too vague, its log says so and names the option, and its status has `not_signing`. The statements are no sharper.

**Tests:** `SurveyedDaemon.SaysThatItsAllClearsAreTooVague…`. `SurveyedDaemon.OpenWithTwoSystems…` stays an expected failure, whose control has three systems.

**Cost:** None to devices. The statements are still written.

**What failed:** Letting devices use every all-clear was built, and run under eight skies. Under six the statements were usable anyway. Under the other two, a lone device's last bound went from 91 to 73 m, and from 87 to 98 m.
So a vague statement can be worse than none, and that was not kept.

**Only modelled:** With a tenth of the noise's variance, as in a mean of ten epochs, those two skies would leave 0.71 and 0.64 of the limit open, for 1.19 and 1.05. No noise at all gives 0.60 and 0.57.
That needs the error of reading GPS's wide peak to be independent between epochs, which was not measured. Every bound under an all-clear would rest on it, so it was not built.
