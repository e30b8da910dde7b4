# Noisy levels hid satellites before the first lock, and weak crowds started later

**Found by:** a model, by bisecting a regression run that had 8 fixes where it owes 20.

**How it showed:** Twelve devices at 9 to 14 dB-Hz with offset tuners, beside one stronger one, gave a mean of 66 fixes in their
first 32 s over 32 seeds. Before this round's later fixes they gave 85.

**Cause:** [The fix for hidden satellites](porter-02-noise-listed-as-satellites.md) takes a low level for a wall. Before a lock,
the levels rest on few epochs of a weak signal, perhaps at a wrong place. Satellites in plain view then needed 5.5 deviations,
which so weak a device cannot reach.

**Fix:** A satellite counts as hidden only if most devices of the sum have a confirmed lock.

**Test:** `Fusion.LevelsFromBeforeALockHideNoSatellite`.

**Cost:** None. It wins back only a part: the mean is 73. With this fix the commit before the tuner's changes gives 83, and the
one after them 79. The rest is not traced. The run that showed it, `witnesses_with_offset_tuners_other_systems`, has 63 fixes.

**What failed:** On twelve seeds, sparing the pilots or asking only 4 deviations gained no more, and nor did turning the rule off.

**What it moved:** Eight seeded runs lay at the edge of bugs that are still open, and changed sides. Four now break "never worse than alone" once or twice:
`late_links_widen_the_bound` as written and with the other systems, and the other seed of `late_unicasts` and of `slow_start_in_a_vehicle`. They have copies in `open/`.
Two of them also fail with the rule for hidden satellites turned off. `seven_under_one_repeater_other_seed` has 17 fixes of the 20 that it owes, and is an expected failure
again. Three open scenarios began to pass, though their bugs are not fixed. Two of those were copies of regressions, which now run again. The third,
`repeater_unseen_in_its_first_window`, has another seed: 9 of 28 seeds show its false claims.
