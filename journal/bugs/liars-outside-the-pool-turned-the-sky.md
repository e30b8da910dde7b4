# Liars outside the pool turned the sky past the sound lever

**Found by** `only_liars_on_time` with GPS alone, after a redraw: one `sound_lever` claim of 25.0 m was 26.5 m off. No bound broke. 8a684e8c reaches 0.76 of its claims on that seed.

**Wrong guesses.** None of the recent narrowings was the cause: the claim stayed false without the pool's kept sky, the own place against folds, the faint means, the stretch or the stronger guides. Nor did it help to try the outsiders in the remembered rotation, which already gave 30 m.

**Cause.** Eleven strong liars in an annex had been left out of the pool, but their sky positions had turned the layout by 38°. The sound geometry allowed for 13 wrong peers, which was enough.
But the lever by this epoch's sky searches for the worst 13, and never found the liars: while some of them remain, leaving out another shows little. It gave 11 m, and the narrower of the two ways counts.

**Fix.** Where the peers without a share are many, the sound geometry always tries the whole of them. That adds a hypothesis and removes none. The claim is now 41 m, and the run's worst 0.75.

**The strict geometry** has the same search, and its worst lever in this scenario was 0.79 to 0.92. It now tries the outsiders together too.
No run has needed that: on six seeds with GPS alone, every figure was the same with and without, and the worst lever was 0.72. So no test fails without it.
