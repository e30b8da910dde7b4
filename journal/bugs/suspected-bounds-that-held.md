# Suspected broken bounds that did not show

**Found by:** a model that read the journal for admitted holes, and the tester `ledger`. All runs were virtual and audited, and none broke a bound or a claim. Nothing was changed for them.

| Suspicion | What was tried | Worst error over the sound bound |
|---|---|---|
| Steps of an oscillator add up to over 200 ppm, and shorten a peer's ranges | A faint device 150 m from eight others stepped to -580 ppm and restarted, on three seeds. A test of the ranges alone did show it, and it is [mended](anchors-slow-oscillator.md) | 0.25 |
| Barometers that are wrong along a slope tilt a layout | Five groups in a row, 30 m apart, were each 18 m further off, on three seeds | 0.26 |
| Without timestamps, a device pools peers that have just lost samples | Three or five of seven lost 60 to 140 ms, in twelve runs. The worst error at a confidence over 0.8 was 20 m | 0.22 |
| A pool that is wholly on Doppler sidelobes looks at rest | Six devices at 42 to 47 dB-Hz reached 14, 27 or 45 m/s in a tunnel of 2 s, on three seeds. No fix had a median Doppler error over 8 Hz | 0.07 |

[Eighteen runs](../verdicts-on-known-faults.md) broke nothing with these, which stay suspected: a step inside an anchor's first two rounds, and a second vague jump of a moved signal. [A count that leaps](known-17-leaping-count.md) was real, and is mended.
