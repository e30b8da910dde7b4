# What the ties of a ride lack

Figures are from correlator outputs in virtual time, without accelerometers. A *traced* rate is the share of fixes whose `bound_h_m` is within 75 m, in the last ten seconds of a run of 26 to 30 s on one seed.
"The mall" is `life/mall` without its events. A redraw of the noise moves such a rate by about 3 points.

## The problem

The ledger charged 30 points of the mall and 71 of `slow-evening` to `ride`. A trace of every term showed that this one word held four different losses. These are medians of the seconds that were lost to it, in metres:

| | Ranges until the fix | Until the signal | Level beside the ride | Seconds that the other levels would allow | What sets the bound |
|---|---|---|---|---|---|
| The mall | **79** | 14 | 14 | 99% | The ties' geometry at the crowd's edge. Their age gives only 39 m |
| `slow-evening`, with timestamps | 15 to 22 | **105** | 16 | 56% | Lost exchanges pass for a desertion, so the own sky position ties nothing |
| `slow-evening`, without | **190** | | 16 | 56% | The link delivers a fifth of a second's ranges |
| `arcade` | **156** | 27 | 30 | 25% | The same, and other levels are too wide anyway |
| `office-block` | 109 | 38 | **214** | 5% | The geometry, which the level beside a ride includes |

The own window left 13 m in all of them. It counts for nothing without timestamps, since the own signal may be a distant repeater's.

## The search was not the loss

I expected slack in the twelve directions and in the treatment of a ring's far side. So I dumped 500 of the mall's problems, and solved them again by brute force: for each direction and each length,
which devices must ride along. These are the shares of reaches under 60 m.

| | Share |
|---|---|
| The device's own search | 69% |
| Brute force, 32 directions and steps of 2 m | 68% |
| The same if no pair could be blocked | 76% |
| If no report could be forged | 83% |
| If neither could, and no place had been moved | 97% |

The last three are unsound, and their runs treated the outer circles a little more strictly, which alone gave 61%. They say that the graph is too sparse once a fifth of it is left out. The lost seconds' rides are real: a sliver of the crowd's rim can go 20 to 50 m inwards while every range that remains still fits.

## Whom to range

The same layouts then got synthetic rounds.

| Round | Reaches under 60 m |
|---|---|
| Six answers for each device, on pairs that one end owns | 74% |
| Seven | 87% |
| Eight | 93% |
| Seven, of which two, four or all go to the nearest peers | 80%, 62%, 1% |
| Six, preferring far peers, or peers with few partners | 74 to 77% |
| Six, with no owner, so that a tenth of the pairs are ranged twice | 69% |
| Six, asked by the end that has fewer partners, or more | 63%, 58% |
| Six, of which one or two are held back until 0.85 s | 56%, 20% |

I had reasoned that near peers were best, since no ride can pass one unseen by much. But near pairs form islands, and an island rides as one. **Whom a device asks hardly matters. The count of distinct pairs does.**
A log of the requests showed 6.15 answers for eight. The rest went to a peer twice in one round (about 0.3), to peers that had left (0.4), to newcomers out of reach (0.4), to probes beyond the reach (0.3), and to the link's loss.

| Change, each on top of the last | Answers | Traced rate |
|---|---|---|
| As it was | 6.15 | 57% |
| The peer that has waited longest goes first, the halves of the ring are of all peers, the unheard rest, and requests are 3 ms apart where they were 9 | 6.5 | 75% |
| In a wide crowd, a newcomer gets only a probe's turns. Its own requests place it | 6.9 | 79% |
| The search's changes below, one repeat for the unheard, and others' changes to the layout and the link | 7.0 | 82% |

The first row's four changes were run only together. In the synthetic rounds the shorter round gave 4 points by itself.

## A desertion on a lossy link

At 35% loss, partners seem silent in 60 to 90% of the seconds. The device then cannot tie itself by its own sky position, which may be an antenna's. [Its delay](own-delay.md) could, but only after ten seconds of narrow windows in a row, which a faint crowd seldom has.

| Option | Verdict |
|---|---|
| Call it a desertion only when more are silent than the measured loss explains | Not built. Two outside partners who fall silent among six fellow riders who answer look just like loss, so it would cover less. |
| The same for a *lasting* desertion only, which disputes the sky position and widens the lever | Kept. The run is two to four misses. That takes at most about six seconds of the ten in which a layout must follow a ride. The geometry's level at 90% fell from 113 to 36 m. |
| The last three windows limit the way since each range, so that three seconds of ranges tie the device | Kept. It gives 44 to 57 m where the ranges at 100 m/s gave 105. |

The last needs the peers' way too. A crowd that leaves a standing device can come to agree with that device's distant antenna, so the change of the own sky position among the peers' counts as well. The older limit over ten seconds lacked that, and now has it.

Together the two took the devices with timestamps in `slow-evening` from almost none to between 41 and 91% good fixes, once the head start had settled. That takes eight seconds after the link turns slow.

## Trains

While a train leaves or arrives, half of the devices drift, and ties add up across each of them. Each tie held the 39 m since the round, so a path of three paid it three times. It now counts once.
That took the median of the wide reaches at an arrival from 102 to 88 m, which is what brute force gives. It won about one point, since a good fix needs under 58 m. Sixteen directions, which fill the vector's lanes, won two more on that seed.

## Result

`canopy plan` on new skies from 6301, against 8a684e8c. The later build also has others' changes to the link and the layout. Rates are any-age.

| | Skies | Before | After |
|---|---|---|---|
| The mall, from 16 to 36 s | 2 | 59.5% | 71.2% |
| The same with accelerometers | 2 | Not run | 86.9% |
| `slow-evening`, from 16 s | 2 | 17.0% | 32.8% |
| 26 devices with timestamps at 35% loss, from 14 s, on skies from 6201 | 3 | 83.2% | 98.1% |
| `life/commute` to its first stop, with the ride 30 s sooner, from 12 s | 1 | 58.4% | 58.9% |

The last is mostly a departure and an arrival. Its train's waits went from 8 and 11 s to 8 and 9 s, at the median and at 90%. **Every target is still missed.**

The ties take 1.4 ms for each device-second of the mall's first 22 s, as before, with a fifth more ranges and a third more directions. Following them outwards saves passes, but my first sort cost as much as it saved.

## Checks

`canopy hunt --threats narrow_ride` is new. Its venues are gentle, so that 60 to 69% of its seconds have a good fix, where `calm_ride` had 2%. It draws hops and returns, halls that leave, abrupt rides beside a train, forged calm and lossy links, mostly under a repeater.
Its 141 scenarios had 95,000 covered fixes and no violation. The worst error was 0.86 of its bound. It found [one false claim](../bugs/a-rider-came-back-to-its-stale-place.md), and the last 37 scenarios ran after that was mended.

Another model read the change and ran 80 audited scenarios of its own, with 41,000 fixes and no false claim. By reading it noted a gap that no run showed: the own sky position also guides a loose layout, so its residual can understate a slow parting until the desertion counts as lasting.

## Tests that a redraw tripped

A new order of requests redraws the noise of every range. Three tests of rates crossed their limits.

| Test | Before | After | Outcome |
|---|---|---|---|
| `ShortRanging.ALooseRoom…`, median bound | 23.5 m on its seed, 28.5 on 48 others | 28.2 and 28.5 | Eight seeds, and its 25 m is an open goal |
| `PassingTrain.LeavesASoundPlatform…`, narrow bounds | 103 on its seed, 104.5 on eight | 88 and 104.1 | The old limit holds for the mean |
| `VirtualRun.AStrongCrowdSleeps…`, longest gap | 418 ms on its eight seeds, 417 on 24 more, 318 on 40 more | 360, 361 and 318 | Its 400 ms is an open goal |

After 32 seeds I took the last for a real loss. On the next 40 the gaps and the bounds' quantiles were the same, though `geometry` set 54 bounds over 75 m, where it had set 43. A loss of some 20 ms is not excluded.

## What is left

| Idea | Why it was not built |
|---|---|
| Show that the own signal is no repeater's, by its walking or by its unbroken clock | A repeater may begin in this very second, beside a step of the oscillator. The envelope covers that. |
| Late own ranges, to two peers whose windows vouch, as for guests | Within 40 m no two sky positions can be told from one antenna, and several repeaters would defeat it. |
| More vouchers than can be wrong | It would serve the half of a station that a train is, and about a fifth of the mall's lost seconds. It needs a second test of the window for each message. This is the best lead for a train's waits. |
| Calm on a slow link | The limit of speed needs partings under 60 m to start, and they are 100. On paper it takes both a tilt calibrated over 20 s and ties in the space of speeds, and then gives bounds of about 65 m. |
| `arcade` | Its peers' ranges are from 0.2 s, so that their age alone is 80 m, and its level beside a ride is 30 m. |

Without timestamps the bound is about 100 m/s times the time from the round to the fix, plus 22 m. The round comes 0.27 s before the message. So a message that leaves before 0.73 s allows no good fix, whatever the ties.
