# The baseline

The tag `baseline` is commit `58166978dd23b07b6fd7454eccb0b14bd33276b1`. It is the first that does the whole job: `./run` starts 40
`canopyd` processes on IQ samples in real time, and checks them.

Its `./run`, on a shared 32-core AMD EPYC: good-fix rate 99.97%, error 3.1 m median and 6.2 m at the 95th percentile,
median bound 36.8 m, no violation in 4,710 fixes, and 75.7 devices a core (166 for `canopyd`, 139 for the world).

It is a yardstick for speed, not a safe version. Its worst error in that run was 0.87 of the bound, and the first random
sweep, a few commits later, found 62 violations in 450,000 fixes. Most came from relative geometry: see
[own-grid-as-witness.md](../position/own-grid-as-witness.md).
