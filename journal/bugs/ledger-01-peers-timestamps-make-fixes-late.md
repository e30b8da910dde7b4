# A peer's offset timestamps made a sound device's fixes late

**Found by** the tester `ledger`, a model.

**How it showed.** A faint newcomer took its time from a peer whose ranging radio counted 128 ms behind its samples. All its fixes came 290 ms after their windows, under a stated deadline of 326 ms.

**Cause.** A time from peers passes through two radios' timestamps, and the requests bound only the asker's. The claim "the peer's timestamps count with its samples" was never checked.
Even results that follow the requests exactly do not show it: a driver that counts from the first sample's arrival is behind by the samples' delay.

**Fix.** Each vote says how far its sender's timestamps can be behind. An exchange began before its result arrived, and within 40 ms of the last request for that peer, and the oscillator lags
by at most the stated delay. The receiver takes the limit that holds for most of the signal among the peers on its time, and adds it to the wait of its own requests. Without a limit it rests on its
own signal or its assistance. A limit above zero also makes it read the time from its own signal, as a doubt of its own timestamps does.

**Tests.** `DeafDevice.AllowsForThePeersTimestampsBeingBehind`, `SteadyRequests.LimitHowFarTheTimestampsAreBehind` and `TimeVote.CarriesALimit…`. The old votes have no such field, so the old code
was seen to fail only in the tester's script. There the deadline went from 326 to at most 164 ms, and no fix is late. Its variant with samples that lag and catch up passes too.

**Cost.** 15 bits in each grid of a live device. A faint device among live peers answers about 40 ms earlier: in the script's control, with one peer, it had 27 fixes where it had 32. Grids of exact radios without a delay are unchanged.

**What is left.** A peer that states a delay of zero, and whose timestamps are behind by a whole round of requests to within 2 ms, says that they are exact: `SteadyRequests.OpenLimitThose…`. The first form of this fix had [several faults](stopwatch-01-limit-on-peers-timestamps.md).

**What failed.** On paper: the least limit among the peers would
let one deaf peer vouch for a strong one, and the highest would let one peer cost a whole crowd its deadline.

**Since then.** [A result echoes its request](../system/range-echoes-its-request.md), and the guessing above is gone. Timestamps that are whole rounds behind now show at once: `SteadyRequests.HoldAnyOffsetThoughItIsWholeRounds`.
