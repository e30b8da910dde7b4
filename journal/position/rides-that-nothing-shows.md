# Rides that nothing shows

Twelve bugs came from one false claim: that the assistance follows the device. The [first design](own-signal-latch.md) used it to excuse a step of the
signal, to reveal a hidden one, and to carry the witnessed place. A daemon's assistance is constant, and the envelope lets any assistance step.

## The question for each memory

Both memories ask how far the device can have gone between two instants. Only one answer is always true, which is 100 m for each second. Each
narrower one needs a premise, and the new design names the premise and falls back on the fastest ride without it.

| Evidence of the way | Fails under | Used for |
|---|---|---|
| The signal's Doppler and place | A repeater, and any loss of the signal | The track. The witnessed place, once the signal has travelled. |
| The sensors | A ride | One end of the witnessed place's region |
| An assistance that follows | Wrong assistance | The other end. |

The witnessed place can use the last two together because clause (a) excepts a repeater with both a ride and wrong assistance. Clause (b) has no such exception,
so the track can use neither.

## Why a device that stood still is latched too

Take a device that loses its signal for 5 s. In one world it stands. In another, a liar moves its signal 400 m west, a train takes it 400 m east, and its assistance
is constant or wrong. Its inputs are the same, and the second world is covered. So the true bound and "never worse than alone" cannot both be kept, and the bound wins.

I weighed trusting an assistance that follows and has stood still through every second of a fade. Four steps of wrong assistance can cancel a ride of four seconds, so that would have
left a covered wrong answer. It would also have saved little, since a phone that rides through one tunnel is latched anyway.

The cost falls on crowds without witnesses, such as those on a link under 30 kbit/s, and on devices that have left a crowd. With witnesses the hypothesis is open in any case, and the peers give the bound.

## The street

The latch keeps the hypothesis open after a device has left a crowd, because the list of neighbours is up to 2 s old. With every rider latched, that means
10 km on the street. My first version therefore had a second value of the latch, for doubts that a ride explains, which counted only in a crowd. A tester
[broke a bound](../bugs/riders-01-first-fix-back-in-a-crowd.md) through it within twenty minutes, and it is gone.

A device that has never met a crowd still takes its solo bound, and can give one wrong fix as it enters one. Closing that would take 10 km from every lone
receiver that has ever lost its signal. A list that is never more than a second old would end both the gap and the cost.

## Windows without a place

Weak or echo-laden signals often give no place for an epoch or two. Counting each such epoch as blind latched sound devices in four regression scenarios. A window in which most
satellites still have power excludes a fast ride, and now counts for 22 m. Reading that power from the middle tap failed under echoes of 50 m, which move a pilot's peak. Asking for
more than a sidelobe of the strongest satellite failed under fading. It is now the highest tap, against a sidelobe of the satellite's own usual power.
