# An echo passed for a step of the oscillator

**Found by** `open/tunnel_on_a_thin_link` at 12137f03. For one second a device without peers had sound bounds of 141 m and 621 m, against 71 m and 162 m with `--solo`.

**Wrong guesses.** The changed searches had taken no signal from its window: every C/N0 was that of the solo run. Nor was it a doubt of the pilots' lock, or a storm.

**Cause.** Every range had 39 m added to its deviation by the test for [a step within the window](../signal/clock-steps.md), which asks whether the GPS peaks together are wide and have lost power.
It weighed them by their noise alone, so one satellite of 37 dB-Hz had 87% of the weight. An echo was cancelling part of that one's signal, which also widens a peak and lowers it.
The solo run had the same echo, and stayed just under the threshold. Its taps and levels are rounded about another reference.

**Fix.** No image counts as surer than 5% of its power. Faint images are weighed as before, and strong ones alike. The old weights could also hide a true step behind one strong satellite that an echo sharpened.
`CommonSecondPeak.*` fail both ways without it.
