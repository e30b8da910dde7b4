# The layout of the source

## The problem

`src/` was 28 flat folders, and `device/` had grown to 86 files of five jobs. Nothing stopped one file from including any
other, and a listing of the includes showed what that had done: the code that places each grid included the inbox, which
included the cold search, which included the geometry.

## Options

| Option | Result |
|---|---|
| Include paths with the layer, as `receiver/link/message.h` | Every include in the tree changes, and so do the documented ones, `client/client.h` and `frontend/feeder.h`. Not taken. |
| Each layer is an include root | Whole modules move without a changed line, and the installed tree is as it was. Taken. |
| A namespace for each stage | It would have touched every file for no check that the build cannot already make. The stages share `canopy::device`. |
| Ten folders for the receiver, as first planned | `acquisition` would have had 34 files, and steering depends on the solution while the search does not. It became `acquisition`, `timing` and `steering`. `core` and `log` keep their released names, `device` and `store`. |

The first plan put `integrity` after `fusion`. It turned out to need nothing from it: it takes ranges, weights and
influences, and fusion uses its types to state them. So it is a leaf, and `positioning` is the stage that calls both.

A module may now include only what it links, and `cmake/Isolation.cmake` checks that at each configuration. The
first version of that check refused `"os/file.h"` in `gnss`, because a lost backslash made its pattern for `../` match any
folder of two letters. One real cycle had to be cut, by moving the named grid from the inbox to the grid's own header.

## The same outputs

Three scenarios in virtual time, on samples, before (214260d) and after (b4ef72b). The outputs were the same to the byte.

| Scenario | Lines | CPU before, s | After, s |
|---|---|---|---|
| `station`, three systems, 40 s | 1,597 | 30.0 | 29.9 |
| `eight-riders`, three systems, 40 s | 320 | 5.8 | 5.7 |
| The first seven faults of `bad-day`, GPS alone, 15 devices | 1,949 | 12.7 | 12.6 |

The plan was to move after the bound and before any new signal. The typed satellite id came first, since the bound had to be
written for it, and the pilots' slices landed while the bound was being written. They were off by default until after the move.
The renaming of private terms was done in later commits, beside changes of behaviour, and was not compared in this way.

## The cycle between `sim` and `verify`

The first check ordered only `common`, `receiver` and `host`. The last two layers used each other. The checker needs the world, to know the
truth. But the simulator's `run` and `capture` linked the checker too, because a run's records and their file formats lived in `check`, and
`simulation` fed the checker directly. Two products also lived inside these layers: `pool` in `sim`, and `plan` in `verify`.

The cycle had two causes, and neither was the checker's logic.

| Cause | Cure | Commit |
|---|---|---|
| The writer of the records included their reader's module. | The records and their formats became `sim/records`, which both link. | 204d8f8 |
| `simulate_and_check` needs both layers, and lay in the earlier one. | It moved to `verify/sweep`. | 204d8f8 |

Before that, fc612f7 gave `pool` and `plan` a layer of their own, `apps`, after both. That move changed three lines in 37 files, because a header is
included without its layer's name. Cutting the cycle touched 54 files.

`cmake/Isolation.cmake` now orders all six layers with one rule, that none may use a later one. A case in `tests/build` links `run` to `check`, and
expects the configuration to stop. The price is that a test or a bench that wants a checked run links `sweep` in place of `simulation`.

The check of includes had also accepted any module that was linked indirectly. Since 2440d40 a module must name each one that it includes, which
changed the list of nearly every module.
