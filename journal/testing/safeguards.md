# Proving that each safeguard is held by a test

## The problem

A fault test that passes says little if it would also pass without the safeguard. So each safeguard is taken out, and
a test has to fail.

## Options

- *A switch in the device* (`--no-gate`) is easy to keep working, but ships a way to turn a safeguard off, and puts
  test branches in the code that matters most. Not built.
- *General mutation testing* would need a rebuild for each of thousands of mutants. Not built.
- *Named edits to a scratch copy*, chosen at first. The edits can go stale, so each must match exactly once or the tool stops
  before it builds anything. It first runs the suites unedited, so that a test which was failing anyway cannot count.

## Later: names in the code

The edits were text, so every redesign broke some, and one stale edit stopped the stage. The stage also built a second copy of
the sources, and then rebuilt for each of 20 removals, two of them in widely included headers.

| Option | Verdict |
|---|---|
| A second build with a flag | Another whole build, and a flag on every file. Not built. |
| A switch read from the environment in every build with tests | `./run` uses that build's programs once `./test` has run, so users would have the switch. Not built. |
| A preloaded library that supplies the switch | No second link, but the programs would import a hook. Not built. |
| A hidden weak symbol, defined by one file that only tests link | Chosen. No file's flags change, and the programs are linked once more as `switchable/`. |

The stage now builds nothing. It takes 77 core-seconds, and 46 s on six shared cores, where a build of the programs alone is 53 core-minutes.
All 20 removals fail a test as before, and the same five must break their promise. It stops at the first test that shows a removal, and runs that test again with every safeguard.
Three edits of the inbox became one name, since a switch cannot change a type: its map is now a multimap, from which `add_grid` erases the sender's older grid.
The message key without its safeguard is hashed with an empty digest, where the edit skipped the hash.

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
