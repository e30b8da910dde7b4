# A faded rider stated the velocity of the crowd that it had left

**Seen.** `canopy hunt --first-seed 7200080 --count 1 --steps 3` at ef1c6463: two riders at 13 m/s or more stated that they stood still. No bound broke.

**Cause.** A device without carriers took its pool's velocity if ranges tied it within 100 m, unless its signal had only just gone. These riders had faded two seconds before they started, by when that had been forgotten.
It is the fifth bug of this kind, and each earlier one added a rule. A tie limits a distance, and never a speed.

**Fix.** The pool's velocity is stated only if the own window shows its signal where it looked. That replaces the rule for a signal that has just gone, and the one for guests.

**Cost.** The share of fixes with a velocity, in the first 26 s of one seed: `station` 97% before and after, `deep` 84 and 73%, `abyss` 75 and 10%.
Remembering the loss for longer would have cost nothing there, and three seeds with riders who never had a signal showed no false velocity. We took the costly fix, since nothing but chance protected those riders.

**Test.** The regression `rides/faded_riders_leave_a_crowd`.
