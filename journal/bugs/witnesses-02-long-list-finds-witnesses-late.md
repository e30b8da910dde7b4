# A long list of silent neighbours found witnesses late

Found by the tester `witnesses`, a model.

By unicast at 30 kbit/s and 60% loss, ten witnesses came into reach of a device under a liar that also listed 49 dead neighbours. It heard none for up to 11 s, and broke its bound five times over.

Silent neighbours are greeted in turn, and there a turn came every 23 s. The census still took silence for evidence. It now counts all unheard neighbours where the turns are over 12 s apart, which is a list of over 30 at
30 kbit/s. The tester's scenario then passed on 8 of 8 seeds, and is `regressions/liars/witnesses_among_a_long_silent_list.toml`. A sound device with such a list and link has 10 km even if nobody is there.

This does not end the kind. With turns just under 12 s apart, ten witnesses on the worst link go unheard for their first 4 s often: at 130 kbit/s, 5 of 16 seeds had a false claim or a broken bound, and `open/witnesses_greeted_in_turn.toml` is one. Asking for a turn within every 4 s would give 10 km to any device that
starts cut off in a station of 33, at the default budget. We did not try that.
