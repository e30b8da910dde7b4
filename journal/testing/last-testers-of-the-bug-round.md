# The last testers of the bug round

All are models. Three began on 518eafaf, and two then took the fixes as they landed. Each find has its file in [bugs/](../bugs/).

| Tester | Part | Finds | What became of them | What held |
|---|---|---|---|---|
| `gauger` | The core, and its record against the promises | 4 | A lift's vertical bound and a pause's timestamps are mended. One wrong barometer is mostly mended, and a suspend's timestamps are open | 41,449 fixes in 38 hand-started runs, and 31,284 in one audited run of 32 minutes |
| `ferryman` | Clients and connectors | 10 | Eight are mended, one only for local readers, and a container's reader is open | 6,453 fixes under about 1,290 faults. Three runs stated deadlines up to 42 ms late, which fits its fifth find |
| `bailiff` | The operator's tools | 5 | All are mended | 8,359 fixes in five crowds with all-clears in use, under 140 faults. Upgrades from both releases lost no grid |
| `vetter` | Fixes of the daemon, the link and the clients | 6 | Four are mended, and one in part. A delay that rises and drains is open | About 9,000 fixes in ten runs with faults |
| `scout` | Fixes of keys, signers and heights | 5 | Two are mended, and three are open | 74 rides in lifts |

The new fixes caused five of those last eleven finds: `vetter-01` and `-05`, and `scout-01`, `-03` and `-04`. Two of the fixes were undone for that.

No tester took the fixes of confidence, of the levers, of the clock in a tunnel, or of shared jumps, creep and huddles. They had only their own tests and the last check of the promises.

## Reproducers

At 518eafaf, 37 of the 38 reproducers of `rider`, `auditor`, `crowd`, `ledger` and `apps` passed. Their controls were not run.
`crowd/08` [cannot judge](../bugs/crowd-08-one-old-beacon.md), since a lone device now states 10 km before the old beacon comes.

## A last hunt

`canopy hunt --first-seed 9410000 --steps 3` ran for seven minutes on 5b05f0f7. It had no violation or false claim in 194,137 covered fixes. Two of 13,680 fixes outside the envelope broke a bound. Seed 9410035 passed a link's budget of 35.9 kbit/s by 1%, in a run whose budgets change, and was not traced.

## Cost

Over eight skies, the fixes since 518eafaf took `eight-riders` from 65 to 55% good fixes, and `five-riders` from 36 to 30%. The likeliest cause is e012e252, whose author measured two to four points on other runs.
They raised `life/stragglers` from 11 to 44%, and `life/station` from 90 to 93%. The daemon's CPU is 18% over that of ef1c6463, where an earlier pair of runs, on another machine, gave 7%. Neither change was split by commit.

## Tests that had not been seen to fail

Each of these failed once its fix was taken out: the two of `warden-02`, and those of `clerk-01`, `clerk-05`, `latecomer-01` and `some_answer`.

## Leads that nobody followed

- A guest's fix can leave up to 81 ms before its instant.
- A riding device without ranging stated a `confidence` of 0.95 while 67 m off.
- Doppler shifts were 25 to 41 Hz off after peers had slipped by two samples.
- Guests ask for news only every 16 s, and so miss all-clears for up to 25 s.
- A notice of a stolen old key may still revoke devices after the roll.
- SIGHUP ends a daemon in its first 5 ms.
- The client library trusts another machine's deadlines through a tunnel.
- On a full disk, `pool` and `run --audit` can name a stale error.
