# A long list of silent neighbours finds witnesses late (open)

Found by the tester `witnesses`, a model.

By unicast at 30 kbit/s and 60% loss, ten witnesses come into reach of a device under a liar that also lists 49 dead neighbours. Silent neighbours are greeted in turn, so it hears none for up to 11 s, and breaks its bound five times over.

No fix has been tried. Counting every listed neighbour that has not been greeted within 4 s would close it, and would give 10 km to a sound device whose long list is mostly switched off.
`open/witnesses_among_a_long_silent_list.toml` shows it.
