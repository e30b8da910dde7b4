# Faint witnesses were cut off before they showed a signal

Found by the aimed search, and shown on real daemons by the tester `known`, a model.

## How it showed

A device under a liar from its start had ten faint witnesses for 8 s, and then a link of 5 kbit/s. From 20 s on its covered fixes were 389 m off, with bounds of 33 to 44 m.

## Cause

The latch of clause (a) rose only when witnesses had *shown* themselves: over three with signal, or most without a clock. The clause asks only that they were there.

## Fix

`PastWitnesses` asks the opposite question of every 4 s since the process started: does the link exclude ten? It goes by all datagrams, since on the worst link 4 s bring greetings and hardly a message.

Three things were needed to keep the solo bound where the link does exclude them.

- **A late link must show as late in the first 4 s.** Only greetings are sent then, and their stamps were whole seconds. Every datagram now has its 64th of a second.
- **Those stamps come before anyone has the time,** and a clock that is behind looks like a late link. The old code broke `witnesses_with_slow_clocks_turn_late.toml` on 3 of 4 seeds. So a window stays undecided
  until both ends have found the time, and say that their earlier stamps were right.
- **Four devices with a list of twenty are no sign of ten.** A neighbour that is heard steadily for 6 s counts as itself, and any other as 2.75.

We rejected latching on any list of ten, which needs none of this. A device that starts cut off, or whose listed peers are switched off, would have 10 km for good, and its inputs do tell it from one with witnesses.

## Tests

`regressions/liars/faint_witnesses_go_before_they_show.toml`, `witnesses_for_four_lossy_seconds.toml`, `witnesses_with_slow_clocks_turn_late.toml`, and `past_witnesses_test.cpp`.
Eleven variations, with 60% loss, thin links, multicast, a pause, and 4.1 s between two outages, passed on 24 seeds each.

## Cost

A unicast is one byte longer, and the datagram's version is 4. Ten witnesses whose datagrams are all lost can still be missed; the manual gives the chances, which are calculated and not measured.
