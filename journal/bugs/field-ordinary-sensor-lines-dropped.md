# Ordinary sensor lines were dropped, and one refused a whole trial

**Found by:** a model that rebuilt public reports about sensor drivers.

| Line | Before | Now |
|---|---|---|
| A whole number with a point, as Python writes one that has been a float | Dropped | Read. A ranging timestamp above 2^53 is still refused, since a double has moved it by up to 128 ns, which is 19 m of range |
| `null` for an optional member | Dropped | The member counts as absent |
| A distance under -20 m, `NaN`, or any other bad line in a trial's log | `canopy pool` refused the trial | It names the first, counts the rest and skips them, as the daemon does |

**Cause:** The reader went by the parser's types and not by JSON's, and the trial's reader had a policy of its own.

**Tests:** `SensorLine.AWholeNumberMayHave…`, `SensorLine.AnOptionalMemberThatIsNull…` and `TrialFile.ABadSensorLine…`.

**Left:** A trial is still refused for a log with no good line, with lines out of order, or with one of over 256 KiB. Those show a wrong file more than a bad reading.
