# A hurried lone device never sends

**Seen.** With every answer forced to 0.83 s, 200 devices had no peers at all, for good.

**Cause.** A device that hears no one takes the longest part that it can log. A hurried one may log past the time at which it stops taking in, but no message left after that time. Each device so stayed alone.

**Fix.** A part that is sent ends before the device stops taking in, and its message may leave while the answer waits for the sync.

**Test.** `HurriedSchedule.CutsALoneDevicesPartInTimeToSendIt`.
