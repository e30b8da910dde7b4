# A rested epoch kept an older epoch's reach

**Found by** a model that read the timetable's new rests. No run has shown a false bound or claim from it.

**Cause.** Each fusion says how far a ride can have taken the device unseen. The next epoch's ties trust the layout's places, and its sky ties the own main peak, only if that reach was short.
The navigator forgot the reach when an epoch was skipped. But an epoch that rests is opened and never fused, so the one after it took the reach of two epochs ago, although a ride could have begun in between.

**Fix.** Opening an epoch takes the reach out of the last fusion, so it serves once (5eead892).

**Cost.** An unloaded run gave the same bytes. With 44 devices on a simulated core and 0.8% of epochs resting, the good fixes were 39.3% before and after.

**Test.** None. A scenario cannot yet place a rest in the epoch in which a ride begins.
