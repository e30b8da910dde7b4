# The leads of the tester `equipment`

That tester, a model, left these without a reproducer.

| Lead | Verdict |
|---|---|
| A bulletin that is dated ahead cannot be withdrawn | [Mended](equipment-01-ended-key-blocks-bulletins.md) |
| An ended key's all-clear blocks that roof's warnings | Mended by the same rule, which holds for every kind of item |
| A former network's marks block the next network's bulletins | Mended: `Shelf::follow_network` drops them |
| A peer withholds the venues, and the status names the new bulletin | Mended: the status gives the older of the two dates |
| Hosts never ask which notices name their guests | [Mended](janitor-04-revoked-guest-is-still-served.md) |
| A stalled mount holds up the all-clear | Mended: each `--bulletin` path has its own reader |
| A guest without a barometer, 45 m above its hosts, names their floor | [Mended](known-19-floors-that-were-guesses.md), unless the bulletin gives the venue only that floor. Its `ranging_disagrees` is true, since no place on their level fits its ranges |
| The status shows nothing when the roof cannot write | [Mended](equipment-06-roof-stops-beside-a-damaged-list.md): it has `not_signing` after 10 s |
| A kill leaves a `.part` file for good | Mended: the next start removes the drafts of the all-clear and of the kept bulletins. `SurveyedDaemon.RemovesTheDraft…` tests the first |
| Far anchors cost a smaller station less | No bug of its own. [The cause is mended](equipment-09-far-anchors-take-sessions.md) |
| Storms that rise in real time | No bug in one run each, of six devices and a roof under a rise to 30 m and 5 m a degree each way. Real daemons ran its first 180 s: 1,188 fixes, no violation and no false claim. The whole 600 s ran only in virtual time, with the same result in 3,828 fixes. Bounds grew from 49 to 150 m |
| Anchors with timestamps by hand | No bug in one run of a `--solo` walker among six anchors, whose clocks were up to 20 ppm off. With replies after 0.3 or 2 ms, and with clocks that wrap every 17 s, the anchors agreed and all 87 fixes held. Median bounds were 67 to 68 m, against 66 m with distances. No liar was tried |
| A guest that plays a recording twice | No bug. On the same data folder it exits with 2 before its first output, and asks for a new `--data` |

The guide now gives each roof its own path, and says that receivers take no bulletin from a guest. `bulletin show --members` knows the end of each generation.

`LostInput` drops each of 15 inputs in turn from a crowd with all the equipment, under a liar and a storm that looks calm. It checks every bound and claim.
