# A `--solo` run broke a covered bound under a liar in a crowd

**Found by:** the developer `scribe`, a model, while running the leads of the tester `bounds`.

**How it showed:** `canopy run --solo`, and so `canopy plan`, exited 1. A device whose signal a liar moved by 420 m during a tunnel was up to 8 times outside its bound. Version 0.2.0 does the same on 2 of 3 seeds. The pooled run breaks nothing.

**Cause:** Clause (b) covers the device because ten sound neighbours are in reach. The truth counts them in a solo run too, where the device has no list and no link. It has the inputs of a sound lone device that rode 420 m in the tunnel.

**Fix:** Once its signal may have jumped, a solo device's bound covers the assistance's region (5b3bb5ab). Its steering and its sound bounds are as before.
An exact list of under ten spares it. A daemon has one only with `--peers`, which may name the device alone.
At first a daemon without `--sensors` was spared too, since it has no radio that could reach a neighbour. But the contract counts the neighbours of a device without links, so that broke it.
"Never worse than alone" counts such a fix with its sound bounds, so that promise is no easier to keep.

**Test:** `MovedSignal.ASoloRun…`, which were expected failures, `Sensors.ADeviceWithoutSensorsExcludes…` and `NeverWorse.IsNotExcusedByASoloBound…`.

**Cost:** Any other solo device states 10 km for good after a tunnel, a restart, an abrupt ride or a first fix that took over 10 s: `WithoutGps.OpenSoloDevices…`.

**What failed:** Calling such fixes uncovered would make the checker kinder than the contract, which gives a solo run the same world.
