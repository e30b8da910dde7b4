# A long list of peers started slowly

Found by the tester `witnesses`, a model.

With 500 entries in `--peers`, a crowd of ten had four or five of its nine peers after 54 s. A device greeted as many as it has places for, and then four a second.

While three quarters of its places are empty, it now greets as many untried neighbours in every 5 s as it did at its start. No window of the budget then holds more than the first did.
The test is `LinkSample.TenOfAListOf500FindEachOtherWithin40Seconds`. A neighbour that starts later greets the others in the same way, so no second pass is needed. We measured no cost.
