# Witnesses with wrong assistance were taken for deaf

Found by the tester `known`, a model, from a caveat in the manual.

Eleven witnesses without clocks had assistance that was 5 km off. Each searched 300 m about that place, found nothing, and stated a low limit on its signal. A device under a liar
of 200 m then took its solo bound, and broke it five times over.

The limit was true only if the assistance was right, and the envelope lets it be 10 km off in place and any amount in time. Centring the search on the strong peer as well would mend this
scenario, and not one with a larger liar. So the limits are gone, with every other exclusion by signal. [The entry on little sky](known-01-witnesses-with-little-sky.md) has the reasoning and the cost.

The same change mends `faint_witnesses_beside_a_liar`, where a liar of 502 m led thirteen witnesses away from their signal and the claim `witnesses` was false.

The tests are `regressions/liars/witnesses_with_wrong_assistance.toml` and `faint_witnesses_beside_a_liar.toml`.
