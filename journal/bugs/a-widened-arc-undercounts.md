# A widened arc counted too few hidden neighbours

**Seen.** In [the city on 40 machines](../testing/city.md), one `hidden` claim of 168,691 was false. A device among 724 said that at most 254 were hidden in its draw, and 314 were. Its bound held.
In that one second its draw had gone from 9% of the ring to 68%. We did not trace why it wanted so large a draw; the device was short of CPU.

**Cause.** The count is removal sampling over a window, with the mean over the arc's cells of the chance to stay unheard. That is right only if the strangers are spread evenly when the window begins.
After the tracked arc widens, they are not. The old cells have been emptied of strangers and are listened to well, while the new cells hold nearly all of them and have not been listened to. So the old cells' silence vouched for the new ones.
In a device's first 64 s the longest window begins when nobody is known, which hid this from the tests of starts.

**Mend.** A window that reaches back to before a widening takes the chance of its worst cell.

| Tried | Mean count in the draw, 3 s after it goes from 25 to 100 among 260, with 60% loss, where 7 are hidden |
|---|---|
| Before | 44, but at 2% loss half of the counts of the first second were too small |
| The worst cell, and the old arc's density only when that gives no count | 6,367, since a count can be finite and useless |
| The worst cell, and always the old arc as a third count that shares the risk (kept) | 104 |

The pace of the calls is unchanged, and so is every count of a crowd that is listed whole. `RollCall.ADrawThatWidensIsNotCountedByTheCellsThatAreKnown` fails without the mend.
