# After the package's upgrade, systemd killed every start of the daemon

**Found by:** the tester `bailiff`, a model.

**How it showed:** Under the filter of system calls in the unit of ef1c6463, the new daemon died of SIGSYS before its first fix. The tester applied that filter itself, and ran no systemd.

**Cause:** This round's daemon calls `adjtimex`, and its unit allows that. But systemd keeps the unit that it has loaded, and the package did not ask it to load the new one.

**Fix:** The package's `postinst` runs `systemctl daemon-reload` where systemd runs. The changelog has that step for `cmake --install`.

**Test:** `tools/test_install.sh` runs the script from the built package against a mock of `systemctl`. The old package has no script, so it fails there. No live systemd was tried.

**Cost:** None.
