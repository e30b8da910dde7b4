# Timestamps that may not be the samples' clock

**Problem.** Every range needed both clocks, to date it and to admit it, so radios that give a distance alone gave no geometry. And a
radio can give timestamps that look right and are not: UWB counts on its own crystal, and any radio has a delay.

**Dating a range needs no timestamps.** The least delay of a peer's last four reports dates its ranges to about 0.1 s, in which a
walker moves 0.2 m. The lever's error in a station is 0.9 / 2.2 m (median / 95%) with distances alone, and 0.9 / 2.1 with timestamps.

**Who decides.** An option would leave the default wrong for someone, so the device decides, in two ways.

| Test | Catches | Misses |
|---|---|---|
| Are its own stamps shortly before the time at which they arrive? | A wrap or another origin, from the first result | A delay of microseconds, or a crystal that was set at the start |
| Does its own grid give the same clock as the others', by the timestamps? | All of those | Nothing until it has found the signal |

The first is reported to peers in one bit. The second is made by each device for all, and keeps fitting the refuted clocks so that
agreement can restore them. With every radio foreign, no clock stays known, and the geometry is as good as with distances.

**Wrong guesses.**

- We dated a refuted radio's ranges by arrival, but kept their offsets. A tenth of a second at 20 ppm is 600 m, so the learned noise
  went to its limit and the bound from 16 to 67 m.
- We took a report's millisecond times to be harmless. Between two 50 ppm oscillators half a millisecond is 15 m. A finer time costs
  a byte for each ranging, about 3% of a message, so the sender moves the offset to the rounded time by the rate that it knows.
- The peer's turnaround is on its own oscillator too, which is up to 12 m of range. Correcting it with any fitted rate let a rate
  from across a jump shorten ranges, so only a rate known to 0.2 ppm is used.

**Ranging that reaches less far than the link.** With 40 m of ranging and 100 m of link, most peers never answer. Choosing by the layout
alone would never correct a fold that puts a near peer far away, so one turn in six still goes to the silent.
