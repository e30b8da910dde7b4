# The reach of a ride that any subset of the devices takes

All figures are from correlator outputs in virtual time.

## The problem

The reach of an unseen ride was the second tightest of the device's own recent ranges. Two fellow riders therefore vouched that nothing had
moved. A train that left a platform at 1.3 m/s² passed out of ranging reach, and its riders kept fixing where they had been: 94 m off, at a
confidence of 1.0. A passing train dragged deaf people off a platform in the same way. Five such scenarios broke their bounds, by 1.5 to 3.6.

## The choice

Only a range across the division between riders and the rest shows a ride. Every path to a peer crosses that division, so the parting is at most
the loosest range on the best path. That is a bottleneck path, which Bellman and Ford's method finds for 60 combinations of direction and
false group at once (`4c6496f`).

| Option | Median reach in a station | Why it was or was not taken |
|---|---|---|
| Second tightest own range | 43 m | False |
| Own ranges alone, with any subset | Seconds of riding | Not built. All recent partners may ride. |
| Best path, mean over the worse half of the weight | 67.5 m | It adds up rides that cannot happen together. |
| Best path, one ride of one length (chosen) | 59 m | |
| `k + 1` paths through different reporters | About 100 m, by estimate | Not built. It would cover forgers who know the ride to 10 ms, and end every good fix of a device too weak to date its own ride. |

The honest reach cost `deep` 9 points at first. Weak devices then began to range in a burst late in the window, which brought it to 40 m and `deep` to 99%.

## Wrong guesses

- **That the peers' part would be small.** The own signal dates only the device's own ride, so a ride of the peers needs a reach of its own. On
  a thin link the peers' ranges are over a second old. That reach was 95 m, and `thin-link` fell from 61% to 0.3%. Sky positions are of the
  very signal that the fix uses, and as ties they brought it to 23 m (`27aa3b3`).
- **That one false tie was the worst case.** The aimed search then found a room that shuttles at 92 m/s through a hall in which 70% of the pairs are
  blocked. Four seeds of it broke 28 bounds, by up to 1.8, in four ways (`770d2d7`, `e8a4422`):

| What the printed ranges showed | Change |
|---|---|
| Several ranges fitted at once after the riders had passed right through their rings | An inner circle counts only where other ties exclude the far side |
| A stopped rider's sky position showed 90 m of a move of 230 m, on a side peak | A sky position that disagrees with its place ties nothing |
| One standing device had been moved along by the layout, and tied both sides | Ties add up across an unsettled device |
| Excesses of 10 m hid approaches, in more pairs than one group holds | The inner circle allows for the measured excess |

  With all four, and on four seeds, the worst error is 0.91 of its bound. The peers' reach in a station grew from 12 to 14.5 m.
- **That the last failure lay between two of the 12 directions.** It did not; it was the blocked paths. The finer search for long rides stayed,
  since at 135 m a lens of ranges is narrower than the gap between two directions.
- **That a moved own signal had cancelled a ride,** when a claim failed for a rider under a liar. Letting the sky replace only one second of ranges cost
  `thin-link` 3 points and mended nothing. The liar's own grid held 90% of the weight, and the reach had been scaled by the other 10%. It is
  now taken of the least weight that can be sound.

## A rider on the path

A later hunt found a false `lever`, 48 m against 42, although neither the device nor its one peer had moved. A third device had ranged the first, ridden 200 m, and ranged the second. The path
through it made the peer's reach too short. That rider had left the link's range, so the claim's premise saw no ride. Adding the layout's members to the premise would have handed the
case to the `ride` claim, which held. I kept the claim as it was, and made the path allow for a ride of any device that is not in the pool.

## A rider's own grid as a tie

Small groups with short ranging, half of which ride at 30 to 100 m/s, gave one false `ride` in 160 scenarios: 105 m against 96. The rider's grid had kept two satellites across its way,
and gave the place at which it was aimed. Its overbound was 116 m, but ties use the usual noise, which assumes that every slice has its power, and was 9 m. At a tie's far end the
noise was not counted at all. A grid that has lost half of its information in some direction now ties nothing.

The next 400 such scenarios, and one of another hunt, gave three more. Two of them broke a bound.

| Case | Cause | Change |
|---|---|---|
| 308 m against a bound of 190 | A rider had stopped 290 m from where its grid was aimed. The grid showed 103 m of that, and its overbound of 35 m let that pass for agreement. | Agreement is judged by the usual noise |
| `ride`, 203.1 m against 203.0 | A faint rider's grid was noise, and lay where it was aimed. | The own position ties only if the own window dates a ride |
| 143 m against a bound of 140 | The reference followed the ride at 98 m/s, and the layout did not. The error at the signal and the error of the travel were two reaches, of which the larger counted. | They add up |

The first two fail at 0d1949f too. The third came with following the own carriers, since a window could not before date a ride that the fix did not know of.

After that, 1,400 more scenarios gave one violation, 144 m against 128. A weak rider had stopped 150 m from its aim, where the pilots' side peaks passed for its signal. Its position showed 42 m of
the way, and only its overbound covered the rest. Asking that overbound to exclude the side peak in every epoch cost 0.5 to 2.8 points in four scenarios on slow links. A device cannot be on a side peak
if it was within the main one a second before, so the overbound is asked only after a reach of 98 m or more.

## Cost

The first version took 5% of a simulated run. The search now takes the newest ranges first, stops at the length that the own signal
already excludes, and tries the own ranges and the sky before all others. It takes about 1%.
