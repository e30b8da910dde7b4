# The whole audit, twice, on a crowded machine

The tester is a model that wrote none of the device's code. All thirteen scenarios ran once at 9da39026 with `--seed 91101`, and once at 1c8733aa with `--seed 91102`, after two more fixes. cc4cdca1 and 30abb6bd came later, and were not audited.
**Seven failed a check the first time, and nine the second.** No bound was broken in 74,230 and 54,623 fixes, and no grid's name was used twice.

Four to six scenarios ran at once, each on five to nine of 32 cores, beside other work. The machine's load reached 150, and the runner reported in most scenarios that it could not make its samples in time.
So these runs do not show that the promises hold on the idle cores that the audit asks for, nor that load explains every failure.

| Scenario | First: fixes | Worst error over its bound | Broken | Second: fixes | Worst | Broken |
|---|---|---|---|---|---|---|
| `machine` | 7,948 | 0.16 | `no_claim_is_false` 1 of 16; `synced_in_its_epoch` 1 of 149,159 | 4,350 | 0.07 | `recovers` 2 of 3 |
| `crashes` | 9,939 | 0.16 | `no_claim_is_false` 1 of 17; `recovers` 1 of 4; `restart_at_a_new_epoch` 4 of 416 | 4,326 | 0.17 | `missed_while_down` 33 of 549; `recovers` 3 of 4; `restart_at_a_new_epoch` 7 of 282 |
| `lies` | 12,187 | 0.50 | `no_claim_is_false` 1 of 25 | 7,553 | 0.21 | `no_claim_is_false` 1 of 21; `recovers` 3 of 3 |
| `radios` | 6,758 | 0.17 | None | 4,582 | 0.12 | `no_claim_is_false` 1 of 15; `recovers` 2 of 2 |
| `wrong-time` | 6,833 | 0.19 | `confidence_falls` 2 of 149 | 6,619 | 0.18 | None |
| `restarts` | 3,687 | 0.19 | None | 3,688 | 0.24 | None |
| `near-peers` | 7,205 | 0.19 | None | 5,903 | 0.18 | None |
| `rotation` | 7,430 | 0.08 | `restart_at_a_new_epoch` 2 of 242 | 7,121 | 0.03 | `restart_at_a_new_epoch` 1 of 251 |
| `instants` | 2,008 | 0.12 | None | 2,037 | 0.15 | `deadline` 2 of 2,124 |
| `field-crashes` | 2,115 | 0.16 | None | 936 | 0.16 | `crowd_finds_itself` 2 of 2; `recovers` 1 of 1 |
| `field-equipment` | 3,728 | 0.50 | `anchors_hold_a_small_group` 1 of 1 | 3,525 | 0.31 | `all_clear_is_used` 1 of 1 |
| `field-anchors` | 1,902 | 0.58 | None | 1,892 | 0.33 | None |
| `field-lies` | 2,490 | 0.86 | `crowd_finds_itself` 1 of 2 | 2,091 | 0.31 | `revoked_is_unheard` 1 of 910 |

| Check | What is known |
|---|---|
| `deadline` | Two devices each gave a `no_fix` line about 2 s before its window's end, just after clocks had leapt by 2 s. The one that we read says `clock_jump`. Not traced, and it may not need load |
| `revoked_is_unheard` | About 3 s after two devices were revoked, one fix of one had the other's grid. Not traced |
| `no_claim_is_false` | Only claims of `witnesses`, 72 to 382 in a run. We infer that the late runner withheld neighbours whom the world counts |
| `restart_at_a_new_epoch` | In the first run's six cases, the check saw a restart between two parts of one epoch, once 22 ms apart. We infer that the kill came late, and that the check guessed its place wrongly |
| `synced_in_its_epoch` | A leaving device's last grid is in its log, but its sync was not recorded |
| `confidence_falls` | A device went from 19 peers and its own grid to 10 peers without it, and its confidence rose from 0.996 to 0.999. The check counts the own grid, and the peers alone did not halve |
| `anchors_hold_a_small_group` | A median of 118 m against 75. `field-anchors` had 64 and 72 m |
| `recovers`, `crowd_finds_itself`, `all_clear_is_used`, `missed_while_down` | In those runs a third or more of all lines were `missed`. Not traced further |

## Again, on cores of its own

All thirteen scenarios ran one after another on five cores, at 518eafaf with the seed 91101. They gave 89,830 fixes, of which none broke a bound or had a false claim. The worst error was 0.89 of its bound.
Five cores are too few for the 223 devices of `machine`, where 37% of the lines were `missed`.

Six scenarios passed. `instants` showed [a fault of the product](../bugs/audit-lines-before-their-epochs-after-a-leap.md), which is the `deadline` above. The other six failed on [four faults of the audit](../bugs/audit-four-faults-of-its-own.md) and on [its bench's keys](../bugs/audit-blind-after-a-revocation.md).
`no_claim_is_false`, `revoked_is_unheard`, `confidence_falls`, `recovers` and the checks of the equipment all held.
