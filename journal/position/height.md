# Height: learn the venue's bias, and trust no barometer in the bound

**Problem.** A station's heights were 7 m off at the 80th percentile, nearly all of it a bias of 8 m that the venue's barometers
share and that each epoch guessed afresh. The bound allowed each peer 11.4 m of deviation for being in another venue, 64 m in all,
and nothing for a barometer that is simply wrong.

**The bias.** A pooled height takes the peers' heights from the barometers, so its difference from the device's own barometer
measures the whole pool's bias. We average that over five minutes. The satellites' own lasting error sets a floor, which we take as 4 m.

| Station, three systems, correlator signal, 6 skies | Height at the 80th percentile |
|---|---|
| Learned, runs of 60 s (4 skies) | 4.3 m |
| Learned, runs of 120 s | 3.6 m |
| With a reference pressure | 1.6 m |

**The bound.** We considered three sources for the true differences in height.

- The peers' own grids give heights to about 12 m, which would bound them no better than before.
- The span of the barometers gives 7 m in a station, but a wrong barometer can hide a real difference between two venues.
- Ranges: a hidden `h` lengthens a range `b` by `h² / 2b`. This holds whatever the barometers say, so we chose it.

The geometry's vertical bound in a station is now 29 m. That is still too much for a fix's bound of 35 m: a flat crowd's ranges are
almost blind to height, and only a limit on how wrong a barometer can be would narrow it.

**Wrong guess.** One range that is shorter than a gap in the heights seemed proof enough to level it. In a tower, one wrong range moved
a group by 46 m. It now takes three.

**Two more, from scenarios aimed at tall venues.** A device 229 m above a hall, under other weather, showed 255 m, and was levelled to nothing. A gap
now shrinks only as far as the ranges ask, unless most of it is impossible. And the limit on a hidden height assumed that the places were
right. From outside a hall, 205 m of height passed for distance, at 1.5 times the bound, so the limit now uses the layout's width.
