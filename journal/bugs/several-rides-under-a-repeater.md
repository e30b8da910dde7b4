# Several rides at once hid a wide repeater

**Found by:** reading, after [one ride](assessor-05-layout-lags-a-ride.md) had been allowed for. No run had shown it.

**How it showed:** An aimed search put 7 to 20 devices in a huddle under a repeater, and sent four or five parts of it off at 30 to 100 m/s. Of 72 runs that the envelope came to cover, 18 broke bounds, by up to three times.
It lasted for seconds where the riders ended beyond the reach of ranging.

**Cause:** The claim `no_repeater` rested on ranges from before the rides.

**Fix:** The last second's ranges divide the devices into parties. A range joins two devices if it fits the layout, most of each one's new ranges do, and neither has a bias. Old ranges hold only within a party.
The envelope covers a fix only if the five stand apart at both ends of its window, so a ride that begins later need not be excluded. The allowance for one more ride stays, since a device with few partners can fit by chance.

**Tests:** `WideRepeater.IsNotExcludedByRangesFromBeforeFourRides` had 40 violations on each seed. `FiveApart.SeveralRides…` was the expected failure. None of the 72 runs now breaks a bound or a claim.

**Cost:** `life/commute`, `eight-riders` and `five-riders` kept their figures on one seed, and `small-rooms` moved by two points. A tight crowd on a slow link gets its peers' ranges too late: with three of twenty cut off, its availability fell from 44% to 8%.

**Rejected on paper:** Dropping the ranges from this test leaves no huddle a narrow bound. Allowing 200 m/s for each range's age leaves none to a huddle of over about twelve.

**Measured, and not kept:** With every device in a party of its own, no range can fit again by chance. `life/station` kept its 95% over two skies, but `eight-riders` fell from 71 to 3% good fixes, and stated 10 km.
No run has shown a wrong fix from what that would mend.

**Left:** It is a margin and no proof. Two rides that both leave most new ranges fitting would still pass: `Parties.Open…` shows one such ride.
