# Key lists in one order

## The problem

A device had to decide which of two member lists was the later, and the lists did not say. Its record kept 13 fields for each operator's key, and compared the operator's dates with its own clock.
Each bug added a rule, and six rows of known issues were left: a thief's revocation kept the next key out, a slow clock kept it out too, the "excerpts" of release 0.2.0 missed two kinds of revocation, a lost key cost a
restarted device its peers, and a device without a record heard a revoked one.

## The design

A key file gives each operator's key a term, and names the keys before it. A device takes the highest term and revision, and has one set of revoked ids, which only grows. The watcher reads no clock.
What a backup has forgotten is mended where the knowledge and the keys are, by `canopy keys reconcile`.

| Change | Gains by itself |
|---|---|
| Terms in the key file | No date orders two keys. Ends the row of the slow clock |
| A higher term is always taken | Ends the row of the thief's revocations |
| One set of revoked ids | No revocation lapses with a key. Ends the row of the revocation that came back after a roll |
| A list of 0.2.0 with revocations is migrated, not used | The excerpts go, and their row |
| Generations draw their numbers, and a list names its past ones | A wrong clock cannot repeat keys, "has forgotten a roll" is exact, and `roll` no longer waits out its second |
| The device locks its keys beside its record | Ends the row of the restart on a restored list |

The record's logic went from 427 lines to 204. The whole part grew by about 600 lines, since reconciling and reading two earlier formats are new.

## Options

**Terms in the list.** A thief of one key could name a successor of term 2³² − 1. Only the key file comes by a channel that the thief lacks. It has a checksum, since one damaged digit would raise a device's term for good.

**The highest revision, and nothing else.** A restored backup reaches a higher revision after a few commands. Devices would then give up certified ids, go back to a generation that a revoked device has, or roll to keys that it is given. So within
a term a list must hold all that the last one held. That is three comparisons of sets.

**A hash chain of lists.** It is exact too, but it refuses an operator who has simply repeated the lost commands, and lists of earlier releases have no chain.

**On a tie of terms, believe the newer key file.** That spares an operator who skips `reconcile`. But a lost folder's files, arriving late, give the device the same inputs, and would lock the true key out
(`Keys.ALostOperatorsKeyThatADeviceNeverSaw…` has both cases). The device refuses, and names the command.

**Take a higher term, and only leave out the revoked ids.** An earlier trial showed the revoked device opening 52 messages in 26 s that way, because the restored folder gave it a new key file. Refusing the list obeys the thief. The device now
takes the list and multicasts nothing under its group key. Unicasts go on, and it still receives.

**Let a new key undo a thief's notices,** as before. That needs revocations kept for each key, and a true one then lapses with its key. The price of one set is that any holder of a shared key can revoke ids for good on the devices in its range.

**Copy the lost generation's entries into the new list.** The device would still lack its own secret under the lost key, which no folder can derive. It has to keep that secret itself. A plain copy would turn up in backups, so it is
encrypted under a key that every key file of that device holds. That key follows from the network's first, so the copy lies beside the key file or the second record, and not in the data folder.

**Cut the old keys off at the restored list's own first generation.** Devices without that list follow the lost roll, so those with it now do too, until the new roll. A keyring can therefore hold three generations.

## What the simulation found

`Revocation.IsFinalAndListsKeepOneOrderInAnyHistory` drives the real commands and three real watchers. It found these in the first version. The histories' numbers are of that time:

| History | Fault | Fix |
|---|---|---|
| 6 | With a new `operator.key` beside an old list, terms were counted from the list and came out too low. An ended generation came back | `operator.key` states the terms, and accounts are merged from the latest down |
| 335 | A record's notices hid that its list had given a pending roll to the revoked id | An account keeps the list's own members |
| 1238 | A lost first generation's key was given the highest term | It gets one below its successor's |
| 1295 | A device had heard of its key's end, from a successor that nobody kept. It stayed cut off | `reconcile` replaces such a key |
| 11 | A running watcher and a restarted one disagreed on whether the earlier list's group key was exposed | Only the list in use can be. The earlier one's keys end at the roll, as after any revocation |

Three failures were the simulation's own. It overlooked that a refused list of the same revision teaches its revocations. It also expected a device to prefer the true folder to a given-up folder's key file of a higher term, and a `revoke` under a fast clock to know that the roll had not started. The manual states the first limit.

A tester, a model, then found on real daemons that a peer with only the next roll's keys was not heard for ten minutes after the last roll, since the sealer tried only two generations
(`Generations.APeerThatStartsEarly…`).

## What is left

The operator's clock still says whether a roll has started. Under a slow one, a second roll takes back one that has. Under a fast one, `revoke` leaves a pending roll its keys, and says so.
