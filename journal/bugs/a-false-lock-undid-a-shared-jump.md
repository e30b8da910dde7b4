# A false lock undid a shared jump

**Found by** the regression `eleven_leap_within_their_assistance`, after other changes had redrawn its noise.

**It showed** as five covered fixes of one device that were 950 m off, with bounds of 45 m.

**Cause.** A liar moved eleven devices by 950 m. One of them first saw its signal there vaguely, and its pool then locked falsely 400 m from the old place, which a ride could just excuse.
That lock was a jump only from the vague place, so the way back led there, and the old place was dropped. When the pool found the moved signal, that passed for the end of the jump.

**Fix.** If the vague place is itself a jump from the last sharp one, the way leads back to the sharp one.

**Tests.** That regression, which now passes on seeds 1 to 12, and `SharedJump.*`.

**Left.** A false lock can still cut a jump of under about 700 m into two steps that are each too short to count, if no vague place shows the whole of it first. No run has shown that.
