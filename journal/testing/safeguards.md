# Proving that each safeguard is held by a test

## The problem

A fault test that passes says little if it would also pass without the safeguard. So each safeguard is taken out, and
a test has to fail.

## Options

- *A switch in the device* (`--no-gate`) is easy to keep working, but ships a way to turn a safeguard off, and puts
  test branches in the code that matters most. Not built.
- *General mutation testing* would need a rebuild for each of thousands of mutants. Not built.
- *Named edits to a scratch copy*, chosen. The edits can go stale, so each must match exactly once or the tool stops
  before it builds anything. It first runs the suites unedited, so that a test which was failing anyway cannot count.

## Layers hide each other

Four of the five safeguards exist twice. The link drops a repeated datagram and the inbox holds one grid for each
sender; the device reports a late epoch as missed and so does the client. Taking out one layer should change nothing
that a client sees. So there are two kinds of removal: one layer against its module's tests, and all layers against a
whole cluster and the checker.

## What the first run found: 12 of 13

Nothing failed without the gate's misfit test, the one that asks whether a peer's peaks lie where its alignment says.
I had expected a clock jump to need it. It does not. With jumps of 0.2, 0.33 and 0.5 µs on 3 of 20 devices, two seeds
each, the share of the jumpers' grids in the others' sums was the same with and without the test, to two digits, in every
second: ranging sees the jump first. And an ordinary repeater is 20 dB too loud, so the loudness limit removes it.

What needs the test is a peer that is misplaced and *not* loud: three devices at 0 to 4 dB-Hz, which a repeater lifts
to the 20 to 24 dB-Hz of the other twenty.

| Offset | Their grids used, with the test | Without | Violations without |
|---|---|---|---|
| 60 m | 0% in 14 of 16 seconds, else 7% and 30% | 93 to 100% | 0 |
| 100 m | 0% | 93 to 100% | 0 |
| 150 m | 0% | 93 to 100% | 1 on each seed |

The last row is now a test, and all 13 removals fail one.

The whole-cluster tests found a real violation on their first run too, in a plain isolation: in the first epoch after
rejoining, a device fixed 145 m off with a bound of 117 m, from 12 peers' grids, having gated out its own.
