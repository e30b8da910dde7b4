# Five strong satellites beside a reflected one never proved a lock

**Found by:** The regressions with reflections, after the wide search had changed where they first lock.

**Cause:** With one satellite left out, the other five were too few to prove the lock.

**Fix:** Five strong satellites prove it if the time and the height are known. Without those two conditions they proved a lock that was 470 m too low.

**Test:** Those regressions, unchanged. One of them gave these numbers of fixes under eight seeds:

| Code | Fixes |
|---|---|
| The old search | 87, 155, 162, 25, 162, 146, 67, 24 |
| The wide search | 0, 155, 162, 26, 162, 114, 12, 0 |
| With this fix | 115, 155, 162, 69, 162, 154, 157, 156 |
