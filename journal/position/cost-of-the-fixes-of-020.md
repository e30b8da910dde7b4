# What the fixes of 0.2.0 cost

"Before" is version 0.2.0, and "now" is commit 251f417 or 75deee3. Both ran under the same skies from 201 on, by [the method of the figures](../../docs/figures.md#scenarios-over-skies). The errors hardly differ. Bounds are medians, in metres.

| Scenario | Good before, % | Good now, % | Bound before | Bound now | Vertical before | Vertical now |
|---|---|---|---|---|---|---|
| `station` | 99.9 | 99.9 | 26 | 33 | 59 | 132 |
| `station`, solo | 47.1 | 10.8 | 77 | 97 | 140 | 169 |
| `station-20` | 99.0 | 98.8 | 30 | 39 | 81 | 157 |
| `deep` | 99.6 | 99.3 | 47 | 50 | 73 | 142 |
| `abyss` | 87.0 | 29.6 | 68 | 78 | 118 | 169 |
| `neighbours/library-worn-flash` | 98.8 | 98.2 | 39 | 46 | 153 | 233 |
| `neighbours/market-and-cafe` | 96.0 | 94.0 | 37 | 43 | 153 | 232 |
| `neighbours/narrow-stairwell` | 99.3 | 99.3 | 42 | 45 | 120 | 198 |
| `neighbours/two-decks-slow-mesh` | 99.8 | 99.7 | 35 | 40 | 145 | 220 |
| `overlaps/school-on-wifi` | 44.5 | 19.2 | 77 | 293 | 179 | 408 |
| `overlaps/terminal-on-wifi` | 97.5 | 80.2 | 42 | 54 | 128 | 231 |
| `places/concrete` | 98.9 | 56.3 | 52 | 74 | 109 | 174 |
| `places/eight-riders` | 98.2 | 88.4 | 41 | 56 | 83 | 155 |
| `places/five-riders` | 88.4 | 62.0 | 51 | 70 | 88 | 155 |
| `places/half-of-sky` | 16.6 | 4.0 | 129 | 134 | 132 | 202 |
| `places/third-of-sky` | 74.9 | 74.3 | 47 | 57 | 75 | 149 |
| `radios/corridor` | 78.1 | 60.1 | 55 | 68 | 127 | 195 |
| `radios/open-sky-short-ranging` | 1.6 | 0.0 | 226 | 1,263 | 220 | 1,260 |
| `radios/short-ranging` | 56.1 | 42.1 | 65 | 100 | 62 | 136 |
| `station`, GPS alone | 83.3 | 58.3 | 49 | 73 | 101 | 161 |
| `deep`, GPS alone | 37.4 | 2.6 | 77 | 96 | 153 | 187 |
| `mixed/street`, strong devices | 100.0 | 0.0 | 27 | 10,610 | 55 | 10,612 |
| `mixed/slow-link`, strong devices | 99.7 | 98.7 | 39 | 54 | 77 | 127 |
| `mixed/skylight`, strong devices | 94.7 | 0.0 | 58 | 130 | 264 | 266 |

| Loss | Why |
|---|---|
| All bounds, and most of the loss alone, in concrete, with GPS alone and in `slow-link` | They now allow for the ionosphere's slope and for a [storm beside a wrong satellite](../bugs/open-storm-beside-a-wrong-satellite.md). Where a bound lay near 75 m, a few metres cost tens of points. |
| `street` | A neighbour that shows no signal [may be a witness](../bugs/census-10-deaf-neighbours-again.md) all the same. |
| `skylight` | Vague witnesses' places are no longer averaged, since their mean [stayed behind a hidden ride](../bugs/track-11-witnesses-cover-a-hidden-ride.md). |
| `five-riders`, `eight-riders` | A small group whose list may lag now [allows for a jump of its signal](../bugs/track-14-jump-beside-an-unlisted-crowd.md) in any epoch whose own place is vague. |
| `market-and-cafe` | More of the bounds that the geometry sets pass 75 m. That was not traced to one fix. |
| `abyss`, the two on Wi-Fi, and short ranging | Most of the bounds that pass 75 m allow for a moved signal or a loose geometry. The storm explains a part of the loss in `abyss`, and the end of averaging a part in `corridor`. The rest was not traced. |

A surveyed trial of ten receivers at 15 to 20 dB-Hz goes from 100% good fixes to 62%, and its median bound from 42 to 73 m, since that now allows for slips in the survey
(`bench/apps/pool/surveyed.py --receivers 10 --seconds 70`, commit ff58512).

In the `station`, in real time on 32 idle cores (`canopy run scenarios/station.toml --seed 9001`, three runs each), `canopyd` served 40.6 to 42.6 devices a core in version 0.2.0, and 37.8 to 39.7 at commit ed188f0.
