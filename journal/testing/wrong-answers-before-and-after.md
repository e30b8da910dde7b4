# The wrong answers, before and after the redesigns

The README had 26 rows of wrong answers at b367a66, and has 11. [Each has a twin](twins-of-open-bugs.md#each-row-checked-again), but for one case of one row.

## Lines

These are the lines of `src/` in the commits that made each redesign, by `git show --shortstat`. Later mending is not counted, and a moved line counts on both sides.

| Part | Commits | Removed | Added |
|---|---|---|---|
| [The repeater test](../position/repeater-test.md) | af2382b8 | 1,294 | 678 |
| [Silence as evidence](../position/silence-is-no-evidence.md) | 430ce4c3 | 207 | 37 |
| [Dates of ranging results](../system/range-echoes-its-request.md) | 0398f395 | 815 | 336 |
| Live sensor lines | ccb76338 | 391 | 450 |
| [The keeper of time](../system/one-keeper-of-time.md) | 28930759, e60a8baf | 847 | 712 |
| [Key lists](../system/key-lists-in-one-order.md) | 365a2f21 | 1,318 | 1,888 |
| All | | 4,872 | 4,101 |

The estimate was that 4,000 lines could go. So many went, but the net loss is only 771, because reconciling, migration and the strict interfaces are new.

## Good fixes

Each entry above has its own runs. This gathers them, in points lost on each sky.

| Fix | `station` | `deep` | `abyss` | `concrete` | `neighbours/` |
|---|---|---|---|---|---|
| The repeater test | 0, 0 | None | 10, 19 | 3.5, 0 | At most 1.5 |
| Dates of ranging results | 0, 0 | 0, 0 | Not run | Not run | Not run |
| The keeper of time | 0, 0, 0 | 0, 0.1, 0 | Not run | Not run | Not run |

Sensor lines and key files are the daemon's, which those virtual runs do not read. The dissent against liars acts only where beacons list the neighbours, and [has its own figures](../bugs/beacons-list-only-a-crowd-of-liars.md).
The smaller fixes were not each measured on all five.
