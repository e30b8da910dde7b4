# A bound reads only the signal that its fix names

## The problem

A fix names every grid whose signal entered it, and can name only durable ones. But the monitor and the test for a ride read the whole second, "as they read the sensors".
With syncs of 420 ms, the signal after 0.46 s was in no log, and yet it showed that no ride had begun, which took some 40 m off the bound. Nobody could have checked that bound from the logs.

## Options

Good fixes in `library-worn-flash`, where 35% of the devices have such a disk (one sky, correlator signal):

| Option | Good | Judgement |
|---|---|---|
| Read the whole second | 85% | It breaks the first promise. |
| Name the last part before its sync ends | Not built | A crash would leave a fix that names a grid which is in no log. |
| Read the durable parts only | 52% | The slow devices must allow for a ride of 0.54 s. The `ride` level sets 35% of the bounds. |
| The same, and cut the first part at 0.32 s, so that a second sync ends in time | 78% | Taken. The last part reaches 0.74 s, and the `ride` level sets 2% of the bounds. |

The seven points that stay lost are in the far venue, whose `geometry` level was near 75 m already. The slow devices give their peers 0.32 s of signal and not 0.46 s.

A device with no durable part at all still follows its signal's track, but after the fix. Without that, a disk that is full for the first ten seconds would make the signal look as if it had
appeared late, which raises the latch for good.
