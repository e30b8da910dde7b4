# A checker that fits in 50 KB a machine

## The problem

In the metro run each machine holds about 40 devices, each in a different cluster, so nearly every grid that it uses
was logged on another machine. One machine sees about 2,200 senders for 150 epochs: 320,000 uses. The rule "every
used grid is in its sender's log" has to be checked across machines from summaries of 50 KB, in one round, with no
coordinator. That is about one bit for each use, figures included.

## Options

A single digest for each sender does not work: receivers lose grids at random, so what was used is a *subset* of
what was logged, and digests compare only equal sets. The subset has to be named. It is cheap to name, because it is
nearly everything: a list of runs of epochs has about four gaps at 3% loss.

Content is the expensive part. The sender lists a fingerprint for each logged grid. The receiver sends only the
*sum* of the fingerprints that it was delivered from that sender, and the merge adds up the sender's list over the
named subset. So the cost of content falls on the 50 senders of a machine, and not on its 320,000 uses.

Measured on a made-up machine of 50 devices in clusters of 45, 150 s, 3% loss
(`Machines.AMetroMachinesSummaryHoldsAllItsEvidence`):

| Form, gzipped JSON | Result |
|---|---|
| Runs as gaps and lengths, 16-bit fingerprints | Over 50,000 bytes; 44,970 with a fifth of the senders dropped |
| The same with zlib's filtered strategy | Still over; 42,954 with a fifth dropped |
| The same with 8-bit fingerprints | **40,606 bytes, nothing dropped** |

Eight bits let one altered grid in 256 through. I accepted
that, because each machine has already compared 64 bits of what was sent with what was logged, and a fault in the
code alters many grids, not one. A binary format would probably have kept 16 bits; I did not build it, since a summary
that `zcat | jq` reads is worth more when a run on 1,000 machines goes wrong.

No encoding fits every run: at 50% loss the subsets alone cost a bit for each use. Then the summary keeps the
evidence of a sample of senders, ranked alike on every machine, and *counts* the rest as untraced. The figures say how
much was not checked.

## Checks that passed for the wrong reason

Rereading the first version against the promises showed three ways to pass without keeping one:

- An audit that recorded no sends passed "synced before sent", since nothing was sent early. Now a delivered grid
  needs a recorded send.
- Only late *fixes* were failed. The promise covers every output, and the client library did hand on a late
  `no_fix`. Both were changed.
- A fix in a tunnel was failed only if solo, because a peer outside the tunnel makes a pooled one honest. A whole
  cluster coasting would have passed. Now the grids' senders are looked up.

A run with no fix at all still passes, as it should. So every end-to-end test also asserts that devices kept fixing.

## Recovery is counted to the start of the window

"Until the rate over 5 s is back" can end at either edge of those 5 s. Counted to the end, a cluster that is
perfect from the first second after a total outage scores 5 s, and the goal of 5 s would allow nothing else. So the
figure is the start, and the window may hold no second of the event. One consequence showed on `bad-day.toml`: a dip
of one second after a partition healed read as 16 s, because the next event began 5 s later and spoilt every window
until it ended. I left that, since excusing it would need the checker to decide whose fault a bad second is.
