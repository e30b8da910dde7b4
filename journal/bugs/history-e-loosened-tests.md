# Tests that had been loosened

**Found by:** a model that read the history from e6ce5a8 to 1bf3a5d.

**How it showed:** Tests were retimed, shortened, widened or deleted when they failed, and some regressions passed by giving no fix.

**Cause:** Each change followed a change of the device, and nobody else checked it.

**Fix and tests:** Each old form was put back and run.

| What was loosened | Now |
|---|---|
| The tunnel test was retimed and deleted | The first timing is the expected failure `Open.RidersHaveFixes…`, and the later one passes as `Velocity.ThatWasReachedInATunnel…` |
| `Subframe.IsReadWhole…` went from four seeds to one | Restored, and passes |
| Two regressions of liars were cut to 240 s | Restored to 405 and 472 s, and pass |
| `reflection_on_a_clean_channel` ran on past its reflection | Restored to 30 s, so that all its fixes are under the reflection. It passes |
| The sky positions' test skipped 10 s for 5 | Restored, and passes |
| A message across the edge of a second | Restored, and passes. The old form sent one epoch twice, and counted grids that were still on their way |
| The ring of a repeater's lost devices was spread | The old ring is back for 18 lost devices. Ten on it cannot hold five that stand apart, so the watch rightly excludes a repeater |
| The loose room's crowd was widened | Restored. Its bounds hold, but their median is 32 m or more where 25 m was asked. It is the expected failure `ShortRanging.OpenALooseRoom…` |
| A pool's ride may reach 8 m further, where it was 6 m | It reaches 6.95 m, since the pool's power cannot see a slow ride. The limit is 7 m |
| A ride's median reach may be 70 m, where it was 50 m | It is 65 m. The narrower reach let fellow riders vouch for each other, which `Bound.HoldsWhenRidersLeave…` refutes. Unchanged |
| A stray place's level went from 200 to 190 m | Two levels of 200 m cannot exclude a jump of 400 m, so the old form asked for a false claim. Unchanged |
| A report's precision | The limits are half of the steps that the format documents. Unchanged |
| The thin multicast's growing message | It had its 190 bytes back already |
| A drifting deadline, 150 s for 5,400 s | Unchanged, since the original is 130,000 device-seconds. It passed when the history was read, and was not run again |
| A start without GPS is skipped under the sanitizers | Unchanged. It runs in the ordinary build, and `Pilots.StartADeviceWithoutGps` runs in both |

Regressions that pass without fixes were run, and their satellites counted.

- Each file that asks for no fix has 4 to 6 GPS satellites in view, or 8 or 9 of three systems, and says so. One gave a reason that was not the true one, and one gave none. Two
  runs that do give fixes were exempt, and now owe 20.
- Seven files have a repeater over every device that has a signal. A refusal is right there, and their fixes come after it. As written, each must now have 20 covered seconds under the repeater in
  which a solution is given or refused. On their other seeds, `seven_under_one_repeater` and once `repeater_over_a_flickering_lock` have next to none, so those runs show only the recovery.
- An open scenario could have passed its ceiling by giving no fix. Each now owes 20, as a regression does.

**Cost:** About four more minutes of CPU in the tests.

**What failed:** Asking for the 20 seconds under the repeater on every seed, as above.
