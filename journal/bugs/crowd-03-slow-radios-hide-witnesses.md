# Witnesses with slow radios passed for late

Found by the tester `crowd`, a model.

Twelve witnesses got their samples 490 ms late, on a link of 650 ms. A device under a liar took them all for late, and broke its bound 15 times over.

A daemon's time is that of its newest sample, so its stamps were old by its radio's delay, and the census charged that to the link. A sender with any such delay now says so, in a spare value of the
stamp's two flags, and the receiver takes the largest delay off. Moving the stamp forward would be sharper, but a stamp that lies ahead is refused.

The test is `LinkGuard.AStampThatLagsByASlowRadioProvesNoLinkLate`. From such a sender a late link shows only from 1.3 s, and its earliest datagrams never count as late.
