# A device with an old or empty disk let a revoked device back in

**Found by:** the model that fixed [caveat W22](caveat-w22-erased-folder-takes-old-list.md), and the tester `sensors`, a model.

**How it showed:** A device that lost both copies of its record, or had both restored, took an old list and pooled with a revoked
device for good. So did a running device on a shared key that never got the upgrade's list, even beside a later list.

**Cause:** A device learnt of revocations only from its own disk. Its neighbours knew better and had no way to say so: their word
alone would let one member silence the rest, and the whole list is megabytes long.

**Fix:** The operator's word is now small enough to pass on. A list holds notices, each signed by itself, with up to 16 revoked ids or
the end of a replaced key. Every key that the operator has had signs its own end, so a device that knows only the shared key
can check that. Notices go unsealed, because the device that needs one may share no key with the sender. A device tells its
nearest on the ring when they start a new session, and every neighbour in turn. The told device then
[asks about its own neighbours](second-01-many-revocations-hide-the-one-that-counts.md), which changed the costs and times below.

A notice counts only against its signer's generations, and the earliest end stands. Otherwise a holder of the shared key could
revoke devices for good, or take back the key's end.

**Test:** `LinkNotices.*` and `Notice.OnlyTheOperatorsOwnUnchangedWordCounts` of the link. Of the daemon,
`Keys.ADeviceThatHasLostItsRecord…`, `Keys.ASharedKeyThatNeverHad…`, `Keys.ANewOperatorsKeyUndoes…` and `Keys.ARunningDaemonWithAnOldList…`.

**Cost:** 2% of the link's capacity, once a network has a revocation or a replaced key, and about 9 bytes of the list for each revoked id. A
thief of the operator's key can now cut devices off by radio, where it could already pose as any of them.
Among 40 mock links that start together, with 101 revoked ids and five seeds, the device with the old list was told after:

| Link | 300 kbit/s | 60 kbit/s | 30 kbit/s |
|---|---|---|---|
| Unicast | 1 s | 1 s | 1 s |
| Multicast with a list | 2 s | 2 s | 2 s |
| Multicast with beacons | 3 to 7 s | 6 to 22 s | 12 to over 40 s |

A device that meets only the revoked one still cannot know. It has the same inputs as a new device from before the revocation.

**What failed:** Notices of 64 ids were so long that a link of 60 kbit/s sent one in 23 s. Tellers that were drawn by chance, at four in
the number of neighbours, all chose the first few beacons of a crowd that started at once, and took those devices to 109% of their budget.
Their first multicasts also came together, while each thought itself alone. Hence the wait of one period, and the ring.
Asking the neighbours at each start was not built: every network would pay for it, with or without revocations.

**Still open:** Until a neighbour speaks, the device has exactly the files of a new device from before the revocation, which must pool. No rule on its
inputs can tell the two apart. That is the expected failure `Keys.OpenARevocationOutlastsTheLossOfBothCopiesOfTheRecord`.

**Checked later:** Three of the daemon's tests each fail with one part undone: `…HasLostItsRecord…` if told ids stay in the keyring, `…ThatNeverHad…`
if a list's ends are ignored, and `…WithAnOldList…` if the host drops the notices.

**Since then:** A notice's revocations are final under every key. The open case's twin is `Keys.ADeviceFromBeforeARevocationHasTheSameFiles…`. See [Key lists in one order](../system/key-lists-in-one-order.md).
