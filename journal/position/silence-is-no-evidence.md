# Silence excludes no witness

## The problem

The census took a silent neighbour for gone. Ten witnesses at 30 kbit/s and 60% loss can lose all the datagrams of their 4 s, with a chance of up to 1e-4 where a fix's risk is 1e-7. A device under a liar then states a sound signal's bound.

## The options

| Option | Result |
|---|---|
| Greet the silent faster | A risk of 4e-9 needs 38 independent datagrams in 4 s. A witness with a long list cannot send its share at 30 kbit/s, and the device cannot know that list. Five steady witnesses beside five brief ones would need twice the rate |
| Count the silent only for the past | The witnessed place also rests on there being no ten now, and so does the claim `witnesses` |
| Count each listed neighbour towards the old threshold of 5.5 | It raised `open/timely_by_chance_other_seed` from 7 breaches to 8 |
| Ten listed neighbours without a late datagram may be ten witnesses (chosen) | It needs no room for loss, since it counts no arrivals |

The weights for senders that are heard stay, for lists that may lack some witnesses. The meter of the link's loss, three kinds of inquiry and the link's search for witnesses are deleted. That search had passed the budget of thin neighbours, so an open bug went with it.

At first the newest window let a late datagram exclude its sender for only 3.5 s, like any other window. Its last datagrams are still on their way, so on a link with delays of up to 2.4 s, ten of 22 neighbours
now and then showed none. Halving the windows' step changed nothing. That window now reaches back the whole 4 s.

## The cost

A sound device that lists ten neighbours who are switched off or cut off states 10 km, where alone it has tens of metres: `open/listed_neighbours_are_switched_off`. One that had witnesses keeps a place that grows by 100 m a second
while they stay listed. Its fixes and `sound_bound_h_m` are as before. A crowd that hears its members is not affected. A link that is late by over about 3 s excludes no one in time.

`twins/witnesses_for_a_millisecond` had needed a twin, and now keeps its bounds.
