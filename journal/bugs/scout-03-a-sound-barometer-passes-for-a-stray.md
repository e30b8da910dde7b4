# A sound barometer passes for a stray

**Found by** the tester `scout`, a model. It came with 36ed47a9, the fix of [gauger-02](gauger-02-one-wrong-barometer-misleads-its-neighbours.md). **It is open.**

**Seen.** Three devices stood 110 m beside a lobby of 14, on its floor, and two of them read 50 m too low. The sound third was then 49 m off, with `height95_m` 86. Before, it was 2 m off, with 10.

**Cause.** All impossible ranges end at the sound device, and no range to the lobby is short enough to hold it. To `level_stray` that is one stuck barometer beside two sound ones.

**Why the rule stays.** Without it, one wrong barometer puts several sound devices 80 m off, outside `height95_m`. With it, two that err alike put one device off, inside `height95_m`.

**Not fixed.** Two ways were read through, and neither was built.
The satellites' height that `observe_own_error` gets is the fix's, so in a pool it mostly follows the correction that it should judge. The own grid's height would serve.
The layout could tell a deck above the lobby from a room beside it, but it is fitted only after the heights are levelled, and only for one choice.

**Test.** `RelativeHeights.OpenOneSoundBarometerHoldsOutBesideTwoThatErrAlike` is an expected failure.
