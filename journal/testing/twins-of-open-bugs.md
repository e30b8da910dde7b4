# Twins of the wrong answers that stay

Several rows of the README said "same inputs", and no test held that. The older test of twins compares only the C/N0, the number of neighbours and the bounds. `OpenTwin` and `SoloTwin` compare, for each wrong device and each second up to
its last wrong fix, the pseudoranges, the assisted place, the list, the peers that are heard, their distances and their pseudoranges.

| Row | Could a part be known? | The twin |
|---|---|---|
| Ten under a liar meet a crowd; a `--solo` device under a liar | "Any sound crowd after a tunnel" was too strong. The signal moves and an assistance that follows the device does not, which shows a fault of one or the other. The daemon's constant assistance shows nothing | They ride through the tunnel, and their assistance stays behind |
| Beacons list only the liars | An own signal of 3 dB-Hz cannot contradict them within an epoch | All four stand where the liar's signal is from |
| Brief witnesses by beacons | Yes, if [any of them is heard](../bugs/brief-witnesses-by-beacons.md) | A device that is alone |
| The extreme storm | [All that a calm sky cannot explain](../bugs/storm-behind-a-reflection.md) | A calm sky 68 m away |

A device whose assistance follows it could widen its bound when only its signal has moved. That was not built. It would add a rule to the track, and wrong assistance beside the liar defeats it.

A twin for `storm_behind_a_reflection` failed this test. Without one satellite its ranges lie within 6.5 m of a calm sky's at a place 103 m away, but that satellite is 41 m early, which no reflection is. That is the evidence that has since mended it.
The test does not compare the assisted height, which no event can set.

## Each row, checked again

| Row | Twin | How its inputs are held the same |
|---|---|---|
| The storm; ten who meet a crowd; the `--solo` device | `OpenTwin`, `SoloTwin` | Compared in each second |
| Only spoofed neighbours heard | `OpenTwin` | Compared, for a guest. A receiver [is no longer wrong](../position/confirming-a-pool.md) |
| The unheard fifth | `twins/unlisted_fifth_breaks_a_bound`, new | Compared. The older huddle stood elsewhere, and compared nothing |
| Ten pass unheard | `BriefWitnesses.ThatGoUnheard…`, new | No datagram has reached the link, and its sample is a lone device's. This row had only a comment |
| The lost key record | `Keys.ADeviceFromBeforeARevocation…` | Every file, byte for byte |
| The new operator's key | `Keys.ALostOperatorsKeyThatADeviceNeverSaw…` | By construction: two keys of one term come in the other order |
| The stalled reader | Two tests of `RemoteReaders` | Bytes acknowledged and windows. For JSON it is new, and [a rare kind of reader](../bugs/open-stalled-reader-on-another-machine.md) |
| gpsd's last fix | `Gpsd.KeepsTheFixOfAnySource…` | By construction: three fixes, and then nothing |
| Confidence in concrete | `LikelyError.TheSameConfidences…` | Statistics of what the devices see, within 8% |

For the fifth's twin, `OpenTwin` now takes two distances for the same input if ranging reaches neither. Both files have a reach of 1 m.
