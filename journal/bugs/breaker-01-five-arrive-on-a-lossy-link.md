# Five neighbours arrived on a lossy link, and the bound stayed narrow

**Found by:** the tester `breaker`, a model.

**How it showed:** One daemon ran alone under a repeater. Five more were switched on, on a link that lost 58%. For up to 5 covered epochs the first gave fixes that were 495 m off, with a bound of 80 m.

**Cause:** A neighbour counted among the five only once its messages came, or once the link was known to be lossy. That takes two messages from one sender, and a neighbour that had never been heard stopped counting after 17 s.

**Fix:** Any datagram from a neighbour that was silent, a greeting too, starts an inquiry. Up to four other silent neighbours count among the five until their silence has a chance under 4e-9. With `--multicast` they need not be listed.

**Tests:** `WideRepeater.FiveArriveOnALossyLink` broke 6 bounds before. `Latecomers.*` has the counts. Of 80 variations of the tester's scenarios, 24 failed before and 3 after this fix alone. Those three were
[a folded layout](breaker-02-folded-layout-excludes-a-repeater.md) and [locks off the signal](breaker-05-lock-off-the-signal-reads-as-faint.md), and pass now.

**Cost:** A small strong group that may have five more neighbours has a bound of 10 km for about 9 s after one arrives, and again after each gap of a lossy link. In runs of 60 s on two seeds:

| Devices at 28 to 33 dB-Hz | Fixes with a bound under 250 m, before and after |
|---|---|
| Four by `--multicast`, which a fifth joins | 312 and 256 |
| Four by `--multicast`, at 30% loss | 328 and 278 |
| Three of a fixed list of seven | 317 and 305 |

**Later:** That left neighbours of whom no datagram has come. Five at 60% loss all go unheard for their first 4 s once in 30,000 arrivals, and a fifth that comes by itself once in eight.
Since [the test of one epoch](../position/repeater-test.md), every listed neighbour counts unless its link is proven late: `Latecomers.AListedFifth…`. A device with five peers switched off then states 10 km, which is
`open/five_listed_neighbours_are_switched_off`. Its twin, `WideRepeater.FiveWhoseDatagramsAreAllLost…`, is 1 km off with the same inputs.

**Still open:** Beacons do not list such a fifth. `open/unlisted_fifth_under_a_repeater` has one fix at 1.33 times its bound, which the third of three tried arrival times gave. Its twin is `WideRepeater.ASoundHuddleThatNoOneJoins…`.
Only a list of neighbours, or an anchor, can end it. `Latecomers.OpenOneWhoArrivesAlone…` is the cost above, which remains by beacons.

**What failed:** Counting only listed neighbours left a broken bound in one of 60 runs with `--multicast`, and false claims in three more.
Counting neighbours that had just been late took an open scenario of late links from 4 allowed breaches of "never worse than alone" to 8. Counting on every full link, which greets its neighbours in turn, cost a regression a solo fix.
So a full link that hears five still leaves the rest to [the rule for those left out](skeptic-01-thin-link-hides-some-of-the-five.md).
