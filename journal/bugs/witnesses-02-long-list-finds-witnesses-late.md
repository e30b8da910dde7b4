# A long list of silent neighbours found witnesses late

Found by the tester `witnesses`, a model.

## How it showed

By unicast at 30 kbit/s and 60% loss, ten witnesses came into reach of a device under a liar that also listed 49 dead neighbours. It heard none for up to 11 s, and broke its bound five times over.

## Cause

Silent neighbours are greeted in turn, and there a turn came every 23 s. The census still took silence for evidence.

## What failed

The first fix counted all unheard neighbours where the turns were over 12 s apart. At 130 kbit/s, 5 of 16 seeds still had a false claim or a broken bound.

| Idea | Why we did not take it |
|---|---|
| Ask for a turn every 2 s, which the risk needs | Any device with 17 listed neighbours that are switched off would state 10 km, at the default budget. |
| Let every device greet all silent neighbours each second | A neighbour on a thin link is often silent, and would be sent several times its budget. |

## Fix

Only a device whose bound rests on silence greets each silent neighbour every second. That is one in a crowd that has never had ten witnesses. It does so if its link has a place for every neighbour, since the empty
places pay for the greetings. With a longer list, silence is no evidence.

## Tests

`regressions/liars/witnesses_greeted_in_turn.toml`, `witnesses_among_a_long_silent_list.toml` and `witnesses_pass_by_among_the_dead.toml`, and three in `link/sample_test.cpp`.
The first passes on 16 of 16 seeds. The last failed on 1 of 32 seeds before, and on none now.

## Cost

A device whose list is longer than its places has 10 km even if nobody is there, as in `open/silent_list_longer_than_the_link.toml`. That begins at about 65 neighbours at 300 kbit/s.
By calculation, a device on a thin link can be sent more than its budget if many neighbours with wide links have all been cut off since they started.
