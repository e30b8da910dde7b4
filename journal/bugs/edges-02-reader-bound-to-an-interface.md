# A local user read the position through a link-local address

**Found by:** the tester `edges`, a model.

**How it showed:** With `--listen [::]:P`, `nobody` was refused at `::1` but got fixes at the machine's own link-local address. On
the default port, root was refused if its socket was bound to `lo`.

**Cause:** The kernel finds a socket that is bound to an interface only if it is asked under that interface. Not finding the
reader was taken to mean that it is on another machine.

**Fix:** `far_end` asks under each interface before it gives up. The check for a stalled reader uses the same look-up.

**Test:** `Admission.SeesWhoReadsThroughASocketThatIsBoundToAnInterface`.

**Cost:** For a reader on another machine, one more question to the kernel for each interface and line. Not measured.
