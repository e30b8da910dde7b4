# A second that was hidden in a tunnel named wrong epochs

**Found by:** A model that aimed scenarios at the held time, and had not written it.

**How it showed:** The oscillator steps by 1 s in a fade, while the assistance goes wrong by as much. Up to 13 fixes then came 950 ms before their windows ended, on 2 of 12 seeds.

**Cause:** The device [held its time through the tunnel](../signal/time-through-a-tunnel.md). A second leaves the GPS code, the edges of its bits and Galileo's secondary code in place, so Galileo's pilots even confirmed the wrong time.
With GPS alone the fault is older: one of four scenarios named 3 wrong epochs before the held time existed. No pilots raise a doubt there, and the satellites' motion was tested only after the fix had left.

**Fix:** Pilots that go put the time in doubt again, whatever the cause. And from any epoch without signal until the time is next shown, a fix needs its own solution's motion to rule out a step of a second.
A plain test of the free time still named 2 wrong epochs beside two reflections, so the motion must also hold with satellites left out. A faint device with GPS alone may therefore wait for the next subframe. Lone devices at 22 to 34 dB-Hz, with a fade of 7 s, had 2,242 fixes over eight skies, against 2,230 before this fix and the new searches.

**Tests:** `HiddenStep.OfASecondInATunnelNamesNoWrongEpoch`, and the regression `hidden_second_with_gps_alone`. Both scenarios broke `right_epoch` without the fix.
