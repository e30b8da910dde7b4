# A moved signal stated a confidence of 99%

**Found by:** the project's own calibration, and again by the tester `bounds`, a model.

**How it showed:** A device under a liar was 250 m off. Its bound allowed for that, and its `confidence` was 0.99 with a `radius95_m` of 5 m.

**Cause:** The likely error came from the signal's residuals alone. A displaced signal halved the confidence only if no peers placed the
device, on the view that their place would then be the fix. The fix often stays with a strong own signal. The radius never changed.

**Fix:** The regions of the peers and the remembered places hold the device whatever its signal. A fix outside one now has that distance as its
error. A displaced signal without peers has an even chance of erring by its bound. Both figures follow.

**Test:** `Accuracy.ASignalThatIsKnownToBeMovedHasNoLikelyErrorOfItsOwn`. On daemons, such a fix of 247 m now states 0.002.

**Cost:** Not measured. A sound fix lies outside those regions only with the bound's risk.

**What failed:** A signal inside every region still states a high confidence. One 370 m off, beside a compact crowd whose bearing is
unknown, lies in a region of 314 m and states 0.97. A misled geometry explains such inputs too, and its prior is thirty times as high.
