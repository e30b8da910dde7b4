# A strong device waited up to 27 s, since its assistance's drift passed for a ride

**Found by** the model that fixed `bounds-05`, which left it untraced as "up to 20 s without a fix after a false first lock".

**How it showed.** At a position limit of 3 km, 9 of 300 lone devices at 42 to 47 dB-Hz had no fix for over 10 s, mostly with `bound_too_wide`.

**Cause.** The locks were not false, and the own signal's doubt had no part. The place of a 3 km assistance drifts steadily at up to 25 m/s. Until the first fix,
any steady motion of the assistance above 6 m/s replaced the velocity that the search had found. Half of the satellites then lay outside their 50 Hz, and the rest gave no bound.

**Fix.** The assistance overrules the signal only by more than its own drift, which is taken as 2% of its limit in a second. That is the old 6 m/s at 300 m.

**Test.** `StartUnderAnOpenSky.TheDriftOfAVagueAssistanceDoesNotOverruleTheSignal`. Of the 300, one now waits over 10 s, for 12 s. The mean fell from 4.0 to 3.4 s.

**Cost.** Devices that start in a vehicle at 40 m/s under that limit wait 0.3 to 0.9 s longer on average. At 90 m/s they wait 1.3 s less.

**What failed.** Keeping so slow a ride out of the search's centre too gained nothing, and at 15 m/s under a limit of 1 km one device of 32 then had no fix in 25 s.
