
## Side peaks

We took the design notes' word that a search over all satellites never takes a side peak, and left each one to count as a wrong satellite.
The independent hunt broke that. With two reflections among eight GPS satellites, a first lock can be 300 m off in height. From there a third
of the pilots are read on a side peak, and with the others they agree well enough to pass: 16 violations in 150 skies of that scenario.

The evidence was there and unused. In such an epoch five or more clear peaks lie at the ends of their images or outside the fit, which the hypothesis
"at most two are wrong" cannot explain. So when there are more than that, every pilot's variance is that of being on any of its three peaks, and the bound
rests on GPS. A refusal would have done too, but heavy echoes put one device's peaks at the ends of its images as well. Afterwards there was no violation in
300 skies, `concrete` lost 0.15 points, and four other scenarios lost under 0.2.
