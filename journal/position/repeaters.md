# One repeater over many: open until excluded

The watch that this entry describes was replaced by [one test in each epoch](repeater-test.md). Its last version is in commit b367a66.

All runs here are in virtual time, with the correlator signal.

## The problem

The envelope covers any number of devices under one repeater, if five of them are strong and 70 m apart. The first watch (07e84d4) was a
detector. It looked in each epoch for four devices whose signals lay within 44 m while their layout was four times as spread, and it waited
for a missing layout for six epochs. Hunts of over 2.5 million fixes broke the bound through it in nine scenarios, by up to five times and 1.4 km.

Printing what the watch saw in each epoch showed one fault with four faces: it took the absence of a detection for the absence of a repeater.

| What the watch saw | Example |
|---|---|
| Strong grids with no place. At the onset the peak is far from the middle of each slice. | 97 neighbours at 50 dB-Hz, 9 of them placed, and a fix 264 m off. |
| Too few strong grids. A far antenna makes all lose the signal, and the first to find it again outvote the rest. | 6 of 12 had found it, and a fix was 1,427 m off. |
| No layout, or a shrunken one. Ranges of 60 m do not span a tower, and its 70 m were mostly vertical. | The six epochs ran out, and 24 wrong fixes followed. |
| Places that scatter by more than 44 m, under the worst echoes. | Seven devices fixed at the antenna, 1,440 m off. |

## What replaced it

The hypothesis is now the envelope's own sentence, and evidence has to close it. Whatever is unknown about a neighbour, be it its power, its
signal's place or its distance, counts as fitting the hypothesis. [The manual](../../docs/derivations.md#one-repeater-over-many) has the rule.

The test between one place and the ranges' places has no noise model, because none held. Under echoes of 20 dB the places of seven
devices scattered by 50 to 100 m, several times what their fits claimed. A rigid fit of the layout and a fit of one point each estimate their own variance, and their
ratio is the evidence.

Odds are not added over epochs. A standing device's echoes persist, so a sum would count one chance likeness again and again. The state
only holds between two thresholds.

## What went wrong on the way

- **Four apart was too few to name a repeater.** A newcomer's first layout spread the four strong devices of `skylight` over 170 m, and it
  refused. Five must now be possible, and four of them placed.
- **A repeater that was seen in a huddle could never be cleared,** since a huddle gives no odds. It now also ends when no two are apart.
- **A peer that is heard for the first time is no rise in power.** On a link of 30 kbit/s the sample of peers rotates, and each turn cost 4 s of wide bounds.
- **Taking the farthest device in turn finds too few.** It found four where five stood apart, which excluded a repeater for one epoch and gave the only
  violation in 150 random scenarios. The search is now exact, and one that runs out of steps excludes nothing.
- **Signals that differ were first taken to exclude a repeater.** With no direct path, five devices under one antenna lay 50 to 300 m apart for seconds,
  no group was left, and a weak neighbour fixed 711 m off. Where there are ranges, the signals must now follow them.
- **A repeater that was seen made every peer wrong,** as the first watch had it. With 18% of 40 devices under an antenna 150 m off, the sound ones then had
  no fix either: 0.4% good. Placing the faint grids too, and suspecting only those near the antenna, gives 84%.
- **A vague layout named a repeater.** At 70% loss, 35 sound devices above one another had one to three ranges each, were laid out 80 m wide and refused.
  Layouts under real repeaters were as vague, at 20 to 70 m. Such places now keep the hypothesis open, and only firm ones name it.
- **One faint grid took a strong device off the list.** Under half a sky, one of eight lost its lock for two epochs, and four fixes were 1.7 km off. It now takes three.
- **A link of 30 kbit/s that loses 58% brought one grid a second,** so no group ever formed. Pairs with the own signal are now remembered for that case.
- **Heights alone named a repeater** in a sound tower of 60 floors and 13 m radius. Naming one now takes horizontal distances.
- **An exclusion outlived its evidence.** Ten devices without ranges came under a repeater of 2 dB, so nothing rose and the odds were even. A group that
  holds most strong signals and cannot be tested now opens the hypothesis again. Its last wrong fix came from comparing places of two
  epochs in three dimensions, though each took its height from a reference that had moved.
- **In a crowd some five always agree.** Of 136 strong devices at 40% loss, 93 still held a repeater possible after 48 s. Leaving groups of under a fifth to
  their witnesses brought that to 1 within 17 s. A young layout still named one falsely, in 22 of 4,000 device-seconds.
- **A mixed window followed the ranges.** A repeater began a quarter into a window. The twelve places lay between each device and the antenna, gave odds of +8.7, and
  closed the hypothesis in the epoch that opened it: one fix was 1.55 times its bound. The window of a change now excludes nothing by its places, unless no strong signal came before it.
  That rule was too wide. The end of a fade is a rise too, and gave all twelve devices of `SleepingCluster` a bound of 10 km for an epoch. Trusting the epoch where a device
  sees its own jump brought the wrong fix back (309 m against 197 m). Commit b8125b2 then let the test accept the lost epoch, which hid a refusal that sound devices did not
  need, and was taken back. A mixed window is harmful only because it moves the places, and after the fade they were 2 to 14 m from where they had been. So the window now counts
  when all but a fifth of the places agree with their earlier ones. Ninety variations of the mixed case, at offsets of 60, 120 and 328 m, break no bound with either rule.
  Places agree within 44 m, so the price is margin where a repeater begins just as a fade ends: none of over 200 such seeds broke a bound, but two came to 0.79 and 0.74 of it, from 0.20 and 0.21.
- **The count missed those who had lost the signal.** Under an antenna 1.5 km off, without timestamps and at 60% loss, two of ten went faint or silent. No five of the rest stood
  apart, so the hypothesis closed for six epochs, though six neighbours shared the own place. The count now closes it only if the signals do not tell of one antenna.
  Of 120 seeds, 8 broke the bound before. Holding only the count of all strong devices left 2, in which the count of each agreeing group fell short instead.
  Holding both left none of those, and 2 of the next 40: there the odds were only −1.4 and −0.2 when the hypothesis closed. That case is open.

## The numbers

| Scenarios | First watch | This one |
|---|---|---|
| The nine of the hunt, by scenarios with a violation | 9 | 0 |
| Random halls of 6 to 20 under one repeater, the same 40 | 5, with 48 wrong fixes | 0 |

The random halls ran for 26 s, with offsets of 60 m to 2 km, gains from 0 dB, links and ranging at the envelope's edge, and restarts, fades or
pauses about the onset. About eight hundred of them ran during the work, and three broke the bound. All three are told above.

Sound devices pay at a cold start. In eleven sound scenarios of 7 to 40 devices, most of them strong and at the envelope's edges, the repeater stayed
possible for the first 0 to 8 s of signal. It stayed so for good only at the devices that had no layout, 4 of 20 where ranges reached 50 m. They
state 10 km there. A neighbourhood with nobody above 22 dB-Hz never pays.

## One table of evidence

The rules above grew to a count of all the strong devices, a count of each group, a memory of pairs for starved links, and a hold for each.
Checking the claim "there is no repeater" found it false in 137 of a million fixes, and two scenarios still broke a bound. Both came from
forgetting: a device that was silent for 4 s or faint for 3 left the list of candidates.

An antenna does not move, so places of any age can be compared. Records now last 16 s, in which one neighbour in 3,500 stays silent at the
envelope's loss. That replaced the memory of pairs. Each group gives one of four kinds of evidence, and the state follows from the strongest.

The long memory then caused three faults of its own, each found by a test or a random scenario:

| Fault | Cause | Change |
|---|---|---|
| Three liars in a sound hall of 20 to 24 dB-Hz gave everybody 10 km. | Half of the hall had dipped under 22 dB-Hz within 16 s, and counted as candidates without a place. | A signal is lost only if it falls by 9 dB. |
| A repeater that began together with a clock jump was excluded for an epoch. | Half of the devices were silent, and their old places followed the ranges. | Old places may complete the count of five when the new ones speak for one antenna. |
| A repeater without gain was excluded for up to three epochs. | The devices left their places a few at a time, so no epoch had a majority. | Places that are lost or leap within 4 s are counted together. |

A seen repeater used to acquit a strong peer whose place lay away from the antenna. Wrong barometers scattered one antenna's places, and 20 fixes broke their bounds by up
to 5.2 times. No strong peer is acquitted now.

While a repeater was merely possible, every peer counted as wrong. Twenty devices under open sky whose ranging reaches 30 m always have some group of five that cannot be
refuted, so they stated 10 km. Only the members of such groups count now. The rest show that the device is within the link's range of them, and the median bound is 1.25 km.

The claim itself had to be restated. Eight of 22 devices under an antenna 1.15 km off lost the signal, followed their sound peers, and never found it. Nothing can tell that from a
fade, and their grids mislead nobody. The device claims only that no more of the *strong* peers are wrong than it allows for.

## Not done

- The signals' heights are not compared, so a narrow tower of strong devices never excludes the repeater.
- Each copy of a venue has an antenna of its own. Groups of three or four under separate antennas show nothing here, and the envelope's words do not cover them.
