# Peers over 10 km away kept a sound device from ever starting

**Found by** the tester `crowd`, a model.

**How it showed.** Devices shared one list of peers on a routed network. Those 15 km from the rest had no fix in 50 s, where `--solo` has one in 4 to 12 s.

**Cause.** A confirmed peer without a known clock gave its place as the centre of every round, even if no range had reached it. The device's own assistance was never searched again.

**Fix.** Such a place, if it is over 600 m from the assistance, gets four rounds in 32, from the ninth on. It still serves a device whose assistance is wrong.
Beyond the 10 km by which an assistance may be wrong, it gets none.

**Test.** `StartBesideARoutedLink.PeersInAnotherTownDoNotDrawTheSearchAway`.

**Cost.** A device with a wrong assistance, and no ranging to its peers, starts from their place 8 s later or more. Not measured.

**What failed.** Giving the peers one round in three at random took 22 s for one device, since it could hit the rare rounds that cover every frequency.
