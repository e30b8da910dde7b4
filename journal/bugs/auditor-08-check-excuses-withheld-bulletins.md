# The checker excused every wrong fix beside peers that withheld bulletins

**Found by:** the tester `auditor`, a model.

**How it showed:** Three of six devices withheld bulletins and did nothing else. With six fixes moved by 200 km, `canopy check` printed "violations 0 in 59 fixes" and exited with 0.

**Cause:** Spoilt bulletins were added as a key of `forge`. The envelope, the witnesses, the sound bounds, the velocity and the grids' hashes all went by the event's kind. The contract lets any peer spoil a bulletin.

**Fix:** `spoils_only_bulletins` tells such a forger from the rest, and `run.json` records its answer for the checker and the audit. Such a forger's messages are no longer rewritten, which had marked its grids as confirmed.
The same mistake was in the rules of time: any event with a `time_s` excused a device's lines until its first fix, though a forger's own time is right.

**Test:** `Forger.AnyNumberMaySpoilBulletinsInsideTheEnvelope`, `SoundBounds.AreOwedBesideAPeerThatSpoilsOnlyBulletins` and `WrongTime.ThatAForgerOnlyTellsOthersExcusesNoLine`.

**Cost:** None to a device. Folders of earlier runs keep the `covered` that their truth lines hold.

**What failed:** Nothing else was built. The hunt still draws only a fifth of the devices for this fault.
