# A tag for each listener

Signatures were the largest cost outside the signal path: 3.1 of a daemon's 17.9 ms among 48, and all of it between the messages and the deadline.
[Earlier passes](cost-of-signatures.md) had set pairwise tags aside, because a tag for every peer halves the pool. **Tags that only fill spare room halve the cost among 48, and do nothing among 80.**

## The design

A multicast keeps its signature, and gains a last section with 8 bytes for each listener that fits. A listener that finds its tag skips the check. Any other, and any older release, checks the signature as before.
The tag's key follows from that of the pair's unicasts, so no third member can make it, now or later.

Tags are in no order, so a forger can put 170 guesses in one datagram, and is right less than once in 2^56 times. It cannot test a guess without sending it.
After a wrong one the listener believes no tag until 4,096 signatures have passed. A member that floods one listener with 20,000 checks a second for a year then has a chance of 2e-9, and an outsider can at most bring back the old cost.

The tags have an account of their own beside the message's stated rate, so that they can go from one second to the next. The message's rate holds its peak for 12 s.

## Options

| Option | Result |
|---|---|
| Tags of 4 or 5 bytes | They would spare about a fifth more of the lines' checks, by an estimate. A guess would be right once in 2^25 or 2^33 times, which is not as strong |
| Keys disclosed later, with the signature as a fallback | With delays of 50 to 300 ms, both the message and its key are in time for 16% of the pairs at best |
| RSA-2048 with the message inside the signature | OpenSSL checks one in 6 µs and signs in 270, so it would save three quarters in any crowd, with no more bytes. Older releases could not read it, each new listener needs a key of 256 bytes first, and it has 112 bits of strength. Not built. It is the next step for large halls |
| Several copies of a message, each with the tags of a few listeners | Receivers would pay a fifth more. Senders, and the runner's network, would pay five times. Not built |

## How much room

The room is not idle: the [roll call](roll-call.md) uses it to find a crowd that has just come. We first measured only the lines, saw no loss, and would have missed that.
In `life/trainload`, cut to 25 s, 60 arrive beside 40. These are the good fixes of the four seconds that follow, when the platform alone could have 160, on two seeds in virtual time:

| Share of the room that tags fill | Good fixes | Checks saved in the run |
|---|---|---|
| None | 154, 160 | |
| 0.7 | 130, 152 | 10% |
| 0.9 | 53, 58 | 27% |
| 0.9, with the places counted as if there were no tags | 71, 69 | 26% |
| 0.8, and a pause after three newcomers in a second | 141, 147 | 15% |
| **0.9, and that pause** | 129, 115 | 21% |

Without the pause, tags shrank only as the list grew, and the list grew slowly for lack of room. **With it a trainload still costs each device on the platform up to one good fix.** On a third seed the platform had 65 without tags, and 47 with them.
We accepted that for the CPU. What the CPU buys in good fixes on a crowded machine was not measured by itself.

## Result

Real daemons on four Zen 5 cores of a busy machine, in one hall of 48 with the lines' settings, by `perf` over 25 s. All cryptography, in ms for each device-second:

| libsodium alone | With [Crypto++](cost-of-signatures.md#crypto) | With tags too | The same among half 2a8cfd6a |
|---|---|---|---|
| 3.06 | 2.61 | 1.35 | 1.98 |

The hall's busiest link went from 160 to 245 kbit/s. The mixed hall pooled 44.7 peers of 47 with tags, and 44.4 without.

In virtual time, one seed each, before the pause was added:

| Scenario | Checks, as a share of those without tags | Good fixes without and with, % |
|---|---|---|
| `life/station` | 0.23 | 90.4, 90.2 |
| `equipment/bulletins` | 0.42 | 90.1, 90.6 |
| `hard/ferry-terminal` | 0.64 | 65.9, 64.2 |
| `equipment/guests` | 1.00 | 98.8, 99.4 |
| `lines`, 310 devices for 110 s | Not counted | 62.0, 62.2 |

27 variations of crowds whose partition heals, whose links thin, whose devices restart, or which meet 150 at once, broke no promise and no budget.

Tags change which beacons are heard, and so a run's noise. That showed a gap in the repeater test, since mended, and took one of `PassingTrain`'s eight seeds from 94 narrow bounds to 71, under its limit.
A pause of 10 s in place of 4 lifted that seed to 79. It was not kept, since it only drew the noise again.

A phone pays for the extra bytes too. At 6 Mbit/s and 0.3 W, 300 of them take about the energy of one check, so tags save its CPU and probably not its battery.
