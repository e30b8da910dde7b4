# A faint crowd with offset tuners starts a little later than in 0.2.0

**Found by:** a model. This is the rest of [an earlier fix](lead-01-noisy-levels-hide-satellites-at-the-start.md). It is still open.

**How it shows:** Twelve devices at 9 to 14 dB-Hz with tuners up to 500 Hz off, beside one at about 20 dB-Hz, run for 32 s on three systems. The scenario is
`witnesses_with_offset_tuners`, whose three faults begin in its last 8 s. One seed's count of fixes has a deviation of about 70, so 32 seeds say little.

| | 0.2.0 | Now |
|---|---|---|
| Fixes with the faults, 120 seeds | 65 | 53 |
| Fixes without them, 176 seeds | 79 | 72 |
| Mean first fix of a faint device in those, with none counted as 32 s | 26.2 s | 26.9 s |
| Faint devices with any fix | 57% | 55% |

The standard error of the 0.7 s is 0.3 s. Single seeds differ by far more, in both directions.

**Cause:** Not found. These are mean fixes with the faults, on the 53 seeds of 96 that give more than a few. Their differences have an error of roughly 8.

| Code | Fixes |
|---|---|
| 0.2.0 | 117 |
| f6f0ba81, half way from there | 101 |
| Now | 90 |
| Without the second looks for a tuner, the test of its mean drift, and the searches that doubt a lock or a clock | 87 |
| With every subframe and BeiDou period taken for the right one | 88 |
| Without the rule for hidden satellites | 83 |

So none of the likely changes explains it, and it may be the sum of several.

**What failed:** Traces show two losses, by code that 0.2.0 has too. A trial that is given up forgets the tuner's offset that it had found. And when the leading peer
tells its tuner from its oscillator, a follower takes the new rate and keeps its old offset, which puts its carrier 100 Hz off. Mending both gave 93 fixes, which is
within the noise, so we did not keep it.

**Test:** `StartWithOffsetTuners.OpenAFaintCrowd…`, an expected failure. Its three seeds were chosen because 0.2.0 passes them. Of 80 seeds, 9 gave every faint device a fix within 30 s in 0.2.0 and
leave one without any now, and 5 do the opposite.

**Cost:** None, since nothing was changed.
