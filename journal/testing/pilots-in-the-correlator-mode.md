# Pilots at the wrong millisecond, without samples

**Problem.** A device finds the time by trying whole milliseconds against the pilots' secondary codes. If drawn outputs showed a
peak only at the right time, and independent noise at the others, the search would look far safer than it is, and ten million simulated fixes would prove nothing about it.

**What real codes do.** A 20 ms block holds only two or three chips of BeiDou's secondary code. A replica that is wrong by a multiple of 10 ms therefore often
correlates fully in one block, and only many blocks tell it from the right one. Such replicas also sum the same samples with other signs, so
they share their noise.

**Choice.** A block is cut into milliseconds of the arriving code. Each piece gets its signal from the rays, the primary code's true correlation at
that lag, and one draw of noise. Every shift then sums those pieces with the real secondary signs. A shift costs three to six additions. Counting
bits over the real codes for every replica was costed at 3 to 6 µs a shift, or a second of CPU for each epoch of a search, and was not built. Instead the primary code's
correlation is cached for each millisecond and lag, since a search meets only a few dozen lags. At the right time the codes cancel, and a shorter path is taken.

**What the comparison with samples found.**

- The first run had equal powers and the wrong product: -1 for Galileo and 0 for BeiDou. The samples had put the ray's phase on the data channel, and the drawn mode
  on the pilot. A comparison of distributions would have passed.
- In open sky, drawn GPS peaks were 9% weaker than sampled ones. The wrong guess was too much interference from the 19 new satellites. The cause was older: the sample correlator takes a
  clear peak out of its measure of the noise, and the model did not. The earlier test had skipped satellites above 40 dB-Hz.
- At 55 dB-Hz the drawn shifts of a Galileo pilot are 13% stronger than the sampled ones. That is 10 dB above open sky, and was left.

**The outside judge.** GNSS-SDR, which has its own copy of the real codes, found the secondary code of every Galileo satellite. Two wrong starts were ours. With its
frequency loop on, it locked 125 Hz off, half the rate of the code. Then one seed in three missed the 5 m limit, with every satellite 7 m early and 0.9 Hz high. The judge had
taken an oscillator with no offset for a perfect one, but its noise alone moves it by metres in 20 s. A recording now states when each epoch ends on its own sample clock, and the limit stayed.
