# A long search starves the beacons

**Seen.** With `--multicast`, ten neighbours under a `slow_cpu` of 150 left a device under a liar with a bound of 59 m at an error of 249 m, in 3 covered fixes. A factor of 30 gave false claims of the witnesses.

**Cause.** One step of a cold search lasted 4 s at a factor of 30, and 23 s at 150. It went on over samples that had long gone, and the link had no turn. Shedding looked only at whole epochs, so it came too late.

**Fix.** The searches get a correlator that reports their samples as lost once the step has lasted 0.4 s, or the window is 1.2 s old. Factors of 30, 100, 150, 250 and 500 then break nothing.

**On the way.** `Overload.DevicesThatAreBehindTakeTurnsToSearch` failed, with one to three of twelve devices that never fixed.

- A limit of 0.3 s threw away samples that were still held.
- A device whose search alone overloads it got single epochs, too few to confirm a find. A turn now lasts three. That alone did not mend the test.
- A hurried window ends before the subframe's last known bits, and a lone device with GPS alone did not read the time. It no longer hurries until it has.
- That made it far worse, at 5 fixes a device: a search that ended at 1.4 s cost the window in which its find is tried. Hence the limit of 1.2 s, which gives 32.

**Left open,** and [mended later](neighbours-too-slow-to-beacon.md). At factors in the thousands few beacons leave, and the claim of under ten witnesses is false: `open/neighbours_too_slow_to_beacon`. The bound held in all of 16 runs at factors of 700 to 10,000. It would not if no beacon at all were heard.

**Test.** `regressions/link/slow_neighbours_keep_their_beacons`.
