# The world as a function of a key

**Problem.** A run of 40,000 devices is spread over 1,000 machines with no coordinator, and a venue's devices sit
on different machines. Each machine needs the true place and clock of its devices' neighbours (for range,
reach and ranging timestamps), and must agree with the machines that own them, to the nanosecond.

**Options.**

- Step every device from one random stream. Every machine would step the whole metro, and any new draw anywhere
  would change every later one. Not built.
- A random stream for each device, stepped on demand. It serves walks and ramps, which have a few draws a minute,
  and those use it. It does not serve oscillator noise or shadowing, which are asked for at arbitrary instants,
  out of order and from several threads.
- Hash the purpose and the indices into each draw (`Key`), and build noise processes from splines through hashed
  knots. Chosen. Only the roster is global; a device or a venue's sky is built when first asked for.

**Result** (`world_bench`). Sensors, links and truth cost 15.0 µs for a device-second with one venue and 15.8 µs
with 1,000. The roster of 40,000 devices takes 4.8 ms. That is about a thousandth of the world's 13 ms, so the
signal generator is the only part worth tuning. With 600 devices in one venue it is 34 µs, from the two scans for
neighbours each second; a spatial index would save nothing that shows.

**Oscillator noise.** A flat Allan deviation needs flicker frequency noise, which no short recursion gives at
random access. Eight levels of quadratic B-splines, each three times slower and larger than the last, do. The sum's
Allan deviation came out 1.12 times its knots' scale, so it is divided by that; a test holds the level.

**What a second reading of the model found.** Two faults, both in events, both invisible to tests that checked
sizes alone:

- Under `bad_assist`, the event's offset replaced the whole error. Every drawn device was then off by the same
  vector, so the difference of two assistance positions was the true relative position, and the height was exact.
  A fault made the world kinder. The offset now replaces only the venue's half.
- `bad_ranging` was a bias of each device, so a pair with both ends drawn read twice the excess. That is a tidy
  linear model, which an estimator could learn, and it is not the fault described. An event now counts once a pair.

**Left as it is.** Assistance errors persist, so a receiver could see a frequency jump or a train ride in the
differences of its assistance. The errors must stay within their stated limits, so large changes have to show. A
wander of a tenth of the device's half hides the small ones. Fresh noise in each reading would hide more, but would
let a device average its error away.
