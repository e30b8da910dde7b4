# Multicast withheld every sixth message at the default limit on the time

Found by the tester `record`, a model.

Fourteen daemons that multicast on a lossless link lacked 15% of their peers' grids. A sender accounts for the five whole seconds that the present may lie in. It took the doubt about those seconds from
the assistance's limit of 0.2 s even when the signal had given the time, so the window held six messages.

With the signal's time it now uses the narrow window that unicast already did. A device without that time still skips a message now and then, since it cannot know where the seconds begin.

The test is `LinkMulticast.ALooseLimitOnTheAssistancesTimeCostsNoMessage`. The fix costs nothing.
