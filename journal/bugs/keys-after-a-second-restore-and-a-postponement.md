# A second restore cost devices the keys in force, and a postponement named the wrong time

**Found by:** a model that ran the manual's stories on hand-started daemons.

**A second restore.** The operator lost a key, reconciled a backup, lost the key that this made before its roll, and reconciled again. Every device then said that it lacked the keys in force, though it
held them, and pooled only by unicast until the roll. A device goes on with its earlier list only if that is the latest of the term before, and here the term before was one that never started.
Now it also does so if the new list has forgotten no roll, and names that list's last generation as the one in force. No ended keys can come back that way, since the newest operator's key has signed for them.
`Keys.ADeviceKeepsALostKeysGenerationThoughItsSuccessorIsLostBeforeItsRoll` fails without it.

**A postponement.** When `roll` or `reconcile` moved a pending roll from an hour ahead to a day ahead, it said to copy the list before the later time. A device without it changes over at the earlier one.
The commands now print the first roll that is still to come in any list that they have read. A later command cannot know of it, since a list does not keep the time of a roll that it has replaced.
`Keys.AListThatPostponesARollIsAskedForByTheFirstTime` fails without it.
