# One wrong barometer misled its sound neighbours

**Found by** the tester `gauger`, a model, at 518eafaf.

**Seen.** Four receivers stood on a deck 80 m above a lobby of 14, and one of them read the lobby's height. The other three then stated the lobby's height too, with `height95_m` 11.

**Cause.** `RelativeHeights` closes a gap that ranges are too short to cross, and always moved the smaller side. The wrong barometer read among the majority, so the sound devices were that side.

**Fix.** If all those ranges end at one device of the larger side, that *stray* moves instead, unless a range holds it to that side. A range that does so later ends its correction.

**Tried first.** Any number of strays under the size of the smaller side, with no later check. It took the near edge of a sound lobby for strays where a venue beside it had a common error.
The table has the fixes whose height is over 15 m off, in three seeds of 30 s each. A venue beside the lobby has six devices, whose barometers all err.

| Case | Fixes | Before | Any number | One stray |
|---|---|---|---|---|
| Deck at 80 m: its sound devices | 261 | 187 | 0 | 0 |
| Deck at 40 m: its sound devices | 261 | 261 | 0 | 0 |
| 35 m wrong, 30 m aside: all devices | 1,740 | 0 | 153 | 0 |
| 35 m wrong, 60 m aside: all devices | 1,740 | 386 | 397 | 386 |
| 60 m wrong, 80 m aside: all devices | 1,740 | 458 | 473 | 450 |

**Cost.** Bounds of 75 m or less, over all devices: 495 to 636 and 803 to 892 with the decks, and 1,715 to 1,715, 1,467 to 1,436 and 1,080 to 1,062 in the other three.
The sound devices on the deck at 80 m had 26 such bounds at the wrong height, and now have none.

**Test.** `RelativeHeights.OneStuckBarometerGivesWayToSeveralBesideIt` fails without the fix.
On the tester's hand-started lift, the four guests beside a stuck barometer were all 70 m low. Now 49 of 1,331 fixes have a wrong height, about as many as that barometer's own device gives up there.
The fix has [a price](scout-03-a-sound-barometer-passes-for-a-stray.md) where the lone device is the sound one.

**Left.** One sound device beside one stuck barometer is a tie, and the sound one still moves (`RelativeHeights.OpenOneStuck…`). So do sound devices beside two stuck ones.
The satellites could break that tie, but no levelling reads them.
