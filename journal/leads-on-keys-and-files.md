# Verdicts on the leads about keys and files

The testers `upgrade`, `inputs` and `janitor`, all models, left these. "Read" means that nothing was run.

| Lead | Verdict |
|---|---|
| There is no way back to b367a66 | True. The upgrade steps say so |
| A failed rename leaves files changed | The error says so, and the command can be run again |
| A repeated `roll --operator-key` asks for no backup | Fixed |
| `reconcile` dropped an earlier lost key from the terms | It now learns every earlier key that a record names. Read |
| Recorded stamps up to 1 s ahead are dropped | Fixed: `Sensors.ARecordingsTimestamps…` |
| A higher term turns guests into receivers unnoticed | Devices report any changed role: `Reconcile.TakesNoSignerFromAThief` |
| A failed write of the spare list is not tried again | Fixed: `Keys.ASpareListThatCouldNotBeWritten…` |
| A thief's high revision hides the end of its key | Fixed: only a later key's list lifts an end. `Keys.AThiefsRevisionDoesNotHide…` |
| A range of ids silently holds a signer's, whose key file then goes to a rider | Refused now: `Keys.ARangeOfDevicesMayNotHoldASignersId` |
| Damage to an ended key in `operator.key` goes unnoticed | Refused now: `Keys.ADamagedKeyThatHasEndedIsNamed` |
| `bulletin sign` advises certifying a revoked anchor | It asks for another id |
| A thief's million ids, once reconciled, leave no room | Open, by reading. `reconcile` prints them, and the list need not be handed out |
| SigMF without a first frequency, `ru16`, and `ephemeris_expiring` | [Fixed](bugs/inputs-leads-three-false-complaints.md) |
| `record_on_air`, tuning far off L1, a false blame of `if`, a pulse in float samples, and a whole day in a bulletin | Not tried. As reported, each is a refusal, a wide bound or a misleading message, and none a wrong fix |

## The caveats that hold by default

[The earlier table](manual-caveats.md) has the same numbers. These verdicts are by reading, but for the two fixes.

| Caveat | Verdict |
|---|---|
| W10, NMEA's height | A wrong result. [Fixed](bugs/caveat-w10-nmea-height-without-the-geoid.md) |
| W22, a revoked device reads multicasts | A leak. [Fixed](bugs/caveat-w22-revoked-device-reads-multicasts.md) for messages, and open for ids |
| W1, W2 and W6, bounds outside the envelope | The contract's limits. No bound holds for every input |
| W3 and W34, the sample delay and what `check` passes | Wrong results, which are judged with the daemon and the checker |
| W7, the sense of Q | A mirrored sky is a possible sky, so `acquire` has no evidence. `solve` has orbits, and names it |
| W12, hopeful defaults of `plan` and `pool` | Inputs of a model, with the contract's defaults |
| W13 and W14, no line without the time, and slow readers | No confirmed data is lost. A late fix must be reported as missed |
| W33, the log keeps 30 minutes | Stated retention, of three times what the contract asks |
| W35, the status blames the wrong cause | No fix is wrong. Not mended |
| W20, members learn positions | Pooling needs it. The log is readable only by its owner |
| W38, the machines of a run trust their network | Only simulations are affected. Not mended |

## A device that has lost both copies of its record

Its files are then, byte for byte, those of a sound device from before the revocation, so only a neighbour can tell it. Waiting for a neighbour's word at each start helps only where one with the
list is in reach, and that one's notice already comes within seconds. Beside the revoked device alone, it would be asking the thief. A third copy would be lost with the other two.

Where only the two copies are gone, the spare list in the data folder still has the revocations, and the device now reads them there (`Keys.TheSpareListKeeps…`).
For the rest, 40741212 believes no list without a record, which is the only rule that the files allow. No new device then has keys, so twelve new daemons had no good fix in 288 device-seconds, against 221. fb359768 undid it, and the bug stays open.

## Other cures that were built and undone

| Bug | Cure | What it did |
|---|---|---|
| A new operator's key from an old backup, under a clock that has gone back | 74309502 believes the key file that came last, unless the key in use names its key as an earlier one | The expected failure passes. But a given-up folder's key file takes a device over, in two tests, and a random history returns to a key that the device had left. That is a stolen key back in, so 112f59fc undid it |
| A second roll under a slow clock | 38e2c5cc never puts off a pending roll | It would spare a new device whose clock is right. One whose clock is slow uses the old keys until it passes the first time, under any list, so nothing mends that. The operator loses the documented postponement, on which three tests rest, and every device that it cannot reach in time loses its peers. efc21f68 undid it |
| Junk prolongs old keys for a roll's ten minutes (K24) | Unreadable datagrams are ignored | A device with a late list loses its peers at the roll, in both forms of `LinkKeys.ADeviceWithALateList…`. Its datagrams are unreadable too, so they are the junk's twin. It was one condition, and was not committed |
| A device that was behind has no keys until the roll, which stops 6 of 24 other sets of `Revocation.IsFinal…` | It keeps the generation that it had | All six sets pass, but `EndedKeys.DoNotStandIn…` fails: that generation has ended, and revoked devices have its keys. It was one condition, and was not committed |

In all six of those histories, the generation in force is one whose operator's key is lost. A device that never got its key file has no secret under it, and nobody can derive one any more, so no rule can give it the fleet's keys.
The test's own assertion, that such a device has some keys, can then be met only with ended ones.

## The rest of K25

A stolen signer's key signs the same bytes as its owner, so no device can tell the two apart before the revocation reaches it. Forward secrecy would be a new handshake between every pair, which no page promises, and was not tried.
