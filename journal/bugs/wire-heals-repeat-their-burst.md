# A healed crowd greeted its thin links again every 5 s

**Found by:** `HealingCrowd.KeepsTheBudgetOfNeighboursWithThinnerLinks`, at 100.2% once greetings had grown by two bytes. Seven of twelve seeds then broke the budget of 20 kbit/s.

**Cause:** A thin link can answer only a few of 59 greetings in a window. Each late answer looked like the end of another cut, and its receiver greeted all silent neighbours at once again.

**Fix:** Within 30 s of a heal, only three of the neighbours that stayed silent through it are hurried again. The rest keep their usual turns, so a cut that heals in two stages mends some seconds more slowly. That cost was not measured.

**Test:** The same, unchanged.

| Peak load over 12 seeds | Mean at 20 kbit/s | Seeds over budget | Mean at 10 kbit/s |
|---|---|---|---|
| No fix | 102% | 7 | 110% |
| A refusal starts no second heal (a wrong guess) | 102% | 8 | 110% |
| The fix | 94% | 1, at 104% | 115% |

The open bug at 10 kbit/s is therefore worse by five points. [The first entry](locksmith-03-thin-budget-passed-after-a-cut.md) has its cure.
