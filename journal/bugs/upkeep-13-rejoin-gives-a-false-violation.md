# A machine that rejoined was blamed for fixes outside the envelope

**Found by:** the tester `upkeep`, a model.

**How it showed:** A device under a liar had lost its witnesses before its machine crashed. After the rejoin its 16 wrong fixes counted as violations,
although after a `kill` event the same fixes are outside the envelope.

**Cause:** The truth's `covered` knew only the scenario. The machine's silences corrected the claims, but not the envelope.

**Fix:** The checker builds the world with the machine's restarts and silences, and narrows `covered` by it as it reads the truth, so the report
agrees. The claims use the same world. A restart is dated at the earliest instant that the record allows.

**Test:** `Command.TheEnvelopeKnowsOfARealMachinesFaults`.

**Cost:** If such a machine had a fault, and the scenario has a liar, a repeater, wrong ranging or a forger, the check needs the scenario's navigation
file even without an audit.

**What failed:** The downtime was not made a kill for clause (b), because its record begins up to 10 s before the crash and would uncover fixes that
the contract covers. So a jump that comes while the machine is down still counts as seen, which errs on the strict side.
