# The rotation's worst set missed the longest lever

**Found by:** the tests, after the fixes of storms, beacons and the wide repeater had been merged.

**How it showed:** `only_liars_on_time` with GPS alone had one false claim in 2,935 fixes: its peers were 117 m off, where 92.5 m was claimed. No bound broke. It passed at fb41720f.

**Cause:** A trace showed a layout that liars had turned by 47°, which the rotation's error of 0.67 rad and more allowed for. Of 17 peers only one was sound, 149 m away, and 31 could be wrong.
The search for the worst set of wrong peers starts from quarters of that count. Each start took the whole pool, which leaves no lever, or left near peers in it. None left the far peer alone, so the error turned a short lever.

**Fix:** The set that makes the lever longest is always among the starts. The claim is now 199 m.

**Test:** The regression runs again with GPS alone, on its old seed.

**Cost:** [Hardly any](false-levers-below-a-tower.md).

**Wrong guess:** That another layout had been missed. The layout was right, and only its rotation was wrong.
