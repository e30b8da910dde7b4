# The likely floor

The target was the right floor in 97% of fixes, with a reference barometer. The checker counts every eligible fix, and on stairs the nearest floor is the right one.

| `scenarios/equipment/bulletins.toml`, correlator signal | Mean | Worst sky |
|---|---|---|
| The floor nearest to the fix's height, over the 15 of 16 skies that have fixes | 97.1% | 94.3% |
| The same, less a bias that is learnt from the floors | 98.5% | 96.6% |
| That without a reference barometer, over four skies, from 30 to 45 s | 64% | 55% |

A fix's height has a lasting error of 1.1 m from the two barometers, and 0.45 m of noise. The lasting part costs a fifth of the seconds on stairs, and now and then a whole device.
People stand on floors most of the time, so the heights themselves show it. The device keeps a likelihood for each bias within 4 m.

A running mean of the distance to the nearest floor would be simpler, and was not built: a bias of over half a storey would lock on the wrong floor for good. With the likelihoods, one change of floor tells the two apart.
A device with such a bias that never changes floor stays wrong. The bias serves only the floor's name, and no height or bound.

The first version gained nothing: 96.7 and 97.6% became 96.6 and 97.7%. It learnt only from fixes that state a vertical deviation under 2 m. With a reference barometer they state 2.5 to 4 m, because they allow for a wrong barometer.
Its unit test had passed, on a deviation that I had made up.
