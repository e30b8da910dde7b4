
## Side peaks

We took the design notes' word that a search over all satellites never takes a side peak, and left each one to count as a wrong satellite.
The independent hunt broke that. With two reflections among eight GPS satellites, a first lock can be 300 m off in height. From there a third
of the pilots are read on a side peak, and with the others they agree well enough to pass: 16 violations in 150 skies of that scenario.

The evidence was there and unused. In such an epoch five or more clear peaks lie at the ends of their images or outside the fit, which the hypothesis
"at most two are wrong" cannot explain. So when there are more than that, every pilot's variance is that of being on any of its three peaks, and the bound
rests on GPS. A refusal would have done too, but heavy echoes put one device's peaks at the ends of its images as well. Afterwards there was no violation in
300 skies, `concrete` lost 0.15 points, and four other scenarios lost under 0.2.

That fixed the case and not the kind. At 17 to 22 dB-Hz the peaks at the images' ends are not clear, and in the narrow band a side peak does not show
there at all: 47 violations in 400 skies of those variants. So the lock must now be shown and not merely left uncontradicted. Under a false one the
peaks lie anywhere across their images, which gives a likelihood ratio from the residuals alone.

| Evidence, and the log odds asked | Violations in the 400 skies | Lone devices at 35 to 40 dB-Hz, good |
|---|---|---|
| None | 47 | 98.3% |
| Pilots, 8 | 0 | 96.9% |
| Pilots, 12.4 | 0 | 89.3% |
| Pilots and GPS, 13.8 | 0 | 98.2% |

The last is what ships. It costs `concrete` 0.7 points and `five-riders` nothing (three skies of 45 s, correlator signal).
