# Two ids that were 65,521 apart stopped their cluster from pooling

Found by the testers `record` and `reader`, both models.

With the ids 1 and 65522 among twenty daemons, the others' good fixes fell from 247 of 252 to none. One cluster of 60 random ids in 37 has such a pair.

A report named each ranging's peer by its id modulo 65,521, and the survey booked it to the first device with that remainder. The wrong clock offsets then looked like leaps. Scenarios number their devices from 1, so none had such a pair.

A report now carries whole ids, still above the lowest in it. Dropping the rangings of an ambiguous remainder would have kept the format, but the pair would never have been placed, and a stranger's remainder
cannot be known to be ambiguous.

The test is `Reports.DevicesWhoseIdsShareTheirLowPartsEachGetTheirOwnPlace`. Ids that lie close together cost one more bit. Random ones of 32 bits cost about 16 more bytes in each message of 250, by calculation.
