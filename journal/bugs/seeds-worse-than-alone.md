# Nine seeds that were worse than alone

The sweep and the hunt of commit b367a66 failed the rule on these seeds. We saved each scenario, ran it with and without links, and printed one device's reference in every epoch.

| Seed | What was worse | Cause | Now |
|---|---|---|---|
| Hunt 9200002 | 10 km for good | A strong device spent 20 s [on a Doppler sidelobe](strong-signals-on-doppler-sidelobes.md). A first fix after 10 s leaves its signal in doubt | Its first 90 s pass |
| Hunt 9200008 | No line for 22 s, then lost fixes | The same sidelobe, before the device had the time | No fix is lost. It still has 10 km for 3 s, beside twelve deaf neighbours |
| Sweep 5010 | 7 s more without the time | A stale clock from peers; see below | Its first 42 s, which hold the fault, pass |
| Sweep 5000 | Single refused fixes; 13 km | A pool's wrong rate, see below; and a late first fix after a restart with an empty disk, in a crowd | The refusals that we traced are gone. The wide bounds stay |
| Sweep 5002 | 13 km | Every device of these groups of three had its first fix after 10 s, and their lists may lag | Stays |
| Sweep 5011 | 10 km for some seconds | A partition left it one peer after ten witnesses, and its own bound of 200 to 700 m cannot exclude a jump | Stays |
| Sweep 5001 | 14 km | Not traced: a run takes 13 minutes. The device entered late, by multicast, at 15 to 34 dB-Hz and 2 ppm, so a late first fix is likely | Not run again |
| Hunt 9771167 | 17 s without a fix | The luck of a cold start; see below | Stays |
| Hunt 7200011 | One refused fix | Its options were not recorded. With the threat `alone` and one step it passes at b367a66. A pool's wrong rate gives just that symptom | Not reproduced |

The wide bounds that stay are known issues, where a moved signal gives the same inputs. `Collision` holds their twins: `lone_device_after_a_late_find`, `slow_restart_on_a_thin_link` and `standing_after_the_witnesses`.

## A stale clock from peers

All devices lost 600 ms of samples. A device whose window no longer matched its peers' took their reference, by a rule meant for weak locks without a time. The peers had no time either, and ranging had not
yet shown the loss, so the rate that came with it was 900 Hz off. The device threw away a lock of 45 dB-Hz.

A proven reference that holds the own signal is now kept unless the peers' one gives the time. Twelve such devices gave 83, 115 and 137 fixes on three seeds, and now give 77, 137 and 140.
The test is `Aiding.ByPeersWithoutTheTimeDoesNotReplaceAProvenReference`.

## A pool's wrong rate

The device steered its oscillator's rate by the sum that had the larger weight. A few late or forging peers gave rates that were 11 to 33 Hz off, and the filter's quick ramp nearly doubled that. The own signal
then faded for an epoch. That cost a weak device a fix, and a fast one its track, and so its bound.

Now, if the own solution puts the carrier within 10 Hz and the pool's differs from it by 8, the own one steers. With three witnesses it must also be sharp. Our first form always asked for that, and for 15 Hz. It mended
`slow_start_in_a_vehicle`, and not `late_unicasts`, whose device is at 15 dB-Hz. Both regressions failed without the rule, and the open `slow_start_in_a_vehicle_other_seed` now passes.

A device can still take a wrong rate by following its peers' reference, when that differs by over 25 Hz. We saw that once in seed 5000, and [mended it later](clock-03-wrong-rate-from-peers.md).

## The luck of a cold start

At 20 dB-Hz and 2 ppm, a search finds the signal at a random time, often over a minute. The two runs draw other noise, so some devices are luckier alone. The comparison counts each second of that one event
as a trial. Over the venue the peers help: 22 devices had fixes among them and 13 alone, with 580 fixes against 336. Seeds 5000 and 5002 have such devices too. We left the comparison as strict as it is.
