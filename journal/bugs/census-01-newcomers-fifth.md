# A newcomer took a fifth of the few that beacons had brought

Suspected by the developer `census`, a model, from reading the census.

A newcomer to a crowd of 60 knows 20 after two seconds. It allowed for 4 wrong peers among them, where the envelope allows 12. The guard for a late list ended at ten neighbours.

Beacons are rationed to one rate for any crowd, so the share of them that is news is the share of the crowd that is unknown. The link estimates the rest of the crowd from that, as if 60% were lost, and the census takes the fifth of the sum.
For a period and a half after the last news it allows for one more, which the first version lacked: it knew 39 of 40 for two seconds.

Taking every new sender for a sign of any crowd, as a small group does, would have ended pooling in any station with churn.

The tests are `LinkSample.ANewcomerAllowsForTheCrowdThatBeaconsHaveYetToBring` and `Census.TheFirstThatBeaconsBringMayHoldTheWrongFifthOfAll`.
With `--multicast`, a newcomer's bound narrows some seconds later.
