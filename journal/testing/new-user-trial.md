# A new user's trial

The tester was a model that read only `README.md` and `docs/deployment.md` at aa539bf0. It began from built programs (0a5f8218) and an installed gpsd, so installing was not tried.

The commands of "Twenty daemons on one machine" worked as written, and the guide needed no change. Device 1 had a position and 19 peers within 55 s of the first command, and gpsd gave positions next.
The tester's own app read 800 lines from the twenty daemons. All were fixes within both bounds. The median error was 2.1 m, the worst 9.5 m, and the median `bound_h_m` 57 m.

In the tester's words:

- `radius95_m`: I am this close 19 times in 20.
- `sound_bound_h_m`: I am all but surely this close, if all signals and neighbours are honest.
- `bound_h_m`: the same, even if my signal is faked or a fifth of my neighbours are wrong.

The two pages do not explain `bound_v_m`, or `repeater_test no_five_apart` in the status.
