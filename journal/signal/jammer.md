# Cancelling carriers in the samples

## Problem

A carrier that falls on one line of a code's spectrum correlates alike at every device, so pooling adds it up as it
does the signal. It must go before the correlator, and cost nearly nothing when there is none.

## Design

One frame in 16 gets an FFT. Once a line is found, it is fitted and subtracted in every frame, and the slope of the
fit's phase retunes it. An epoch takes 3.5 ms with a jammer and 2.2 ms without. A notch in the FFT of every frame
would take 2,000 transforms a second, 2.7 ms at our measured 1.36 µs, before any window or overlap. It was not built.

## Two carriers close together

Events overlap, so two jammers can lie a few hundred hertz apart. The figure is the power left at a jammer's frequency
over 100 ms, where noise alone gives 1, for carriers 20 and 17 dB over the noise.

| Fit in each frame | 130 Hz apart | 700 Hz apart |
|---|---|---|
| Level and slope | 41 | 4.4 |
| Level, slope and bend | under 3 | 30 |
| Levels alone until they settle, then one sweep with slope and bend | under 3 | under 3 |

At 130 Hz the pair is one carrier whose envelope beats, and a straight envelope cannot follow it. I expected the bend
to help everywhere. It made 700 Hz worse: the envelopes of neighbouring carriers then span nearly the same space, so
fitting them in turn hardly converges. Levels alone are well conditioned.

A wider test then found 380 Hz, where 134 is left and the signal loses 1.5 dB, and 1 kHz, where 5 is left. Letting
carriers lie closer (120 or 250 Hz in place of 400) or doubling the sweeps left the first as it was and made the second
worse. Both stay as a stated limit, with a test that holds the loss under 2 dB.
