# Which velocities a fix states

## The problem

Every fix stated a velocity, and nothing checked it. Three reports had false ones: after a step of the oscillator, in a lift, and just before a tunnel. We added each window's range of true velocities
to the truth, and recorded the inputs of 42,000 fixes, most from small scenarios with rides, steps, fades and pauses. Of those, 182 were over 5 m/s from every velocity of their window, by up to 25 m/s. There were three kinds.

| Kind | Why |
|---|---|
| Carriers that had wrapped | A Doppler shift is read modulo 100 Hz, and a pilot's modulo 50. The robust fit then locks on the satellites across the way, and states the reference's velocity with a small deviation. |
| The pool's velocity | A rider's own signal leaves its cells, and the platform's pool says that it stands. |
| A false climb | The own carriers overruled the barometer at four deviations, and a fit with a deviation over 1 m/s often errs by six. Without a barometer, an unmeasured climb was zero. |

## The choice

A component is stated only if this epoch measures it. The fit's deviation is scaled by its residuals. The columns count fixes that were left out, and those of the own carriers that were still false.

| Most deviation | Least share of shifts within 10 Hz of the fit | Left out | Over 5 m/s; over 8 |
|---|---|---|---|
| Not scaled, 1 m/s | 85% | 2.6% | 16; 6 |
| 1.5 m/s | | 1.7% | 20; 7 |
| 1 m/s | | 2.5% | 4; 1 |
| 0.8 m/s | | 3.4% | 1; 0 |
| **1 m/s** | **80%** | 2.6% | 1; 0 |

The pool's velocity counts only while recent ranges tie the device to it, at first those that limit an unseen ride to 200 m. That left 16 false fixes, each in the first second of an abrupt ride. All but one were right for the second before. A strong device can suspect
that, since its own signal has just gone, so it now leaves the velocity out for two epochs. A faint one cannot. To leave out every velocity of a faint device would have been true, and useless: the product is for such devices.

With that rule, 120 of the same scenarios gave 19,270 fixes. The velocity was left out of 3.8%, and none was off by over 4 m/s, after the lag that the checker allows.

That sample had too few faint riders. Among the regression scenarios and in a hunt, four more runs then broke the new promise. In three, a layout had missed a ride of 30 to 100 m/s for over 3 s, or had half
followed it. Their ranges left room for rides of 147 to 187 m, where a deaf device at rest has 45 m. The limit is now 100 m. The fourth was 9.3 m/s off at the start of a ride, and went away with
[another change](../bugs/seeds-worse-than-alone.md), untraced. A layout that misses a ride of under 25 m/s for 4 s would still give a false velocity. We have not seen one.

A fifth run had a signal of 56 dB-Hz that a liar had moved in a tunnel. The search took the step for a ride of 45 m/s, and the device stayed there on Doppler sidelobes, six of which now and then fit a motion by chance.
Each of its solutions moved the reference back by 45 m, so the code phases do show that fault. Nothing compares them with the velocity yet.

Its carriers also showed a climb that the barometer denied, and that now withholds the velocity.

Then 100 small scenarios on new seeds broke the promise once, by 9 m/s: five satellites in half of the sky fitted a change of 8 m/s by chance. Five now only confirm the reference's velocity.
Each search has so far found one more rare kind, so expect others.

The report of a false velocity just before a tunnel did not reproduce: 256 fixes of lone devices about tunnels that began at 15 phases of the window were within 2 m/s, before and after.

| One sky, 55 s, under the limit of 200 m | Good fixes, before and after | Fixes without a velocity |
|---|---|---|
| `station` | 99.90% | 0.1% |
| `deep` | 98.99% | 0.6% |
| `abyss` | 39.78% | 0.4% |
| `places/concrete` | 74.72% | 0.3% |

## The checker

It allows 8 m/s, which lies between those 4 and the 9.5 of a wrapped carrier. A pooled fix may lag by the 3 s that any change may cost, and a solo one by a second. A limit of 5 m/s would have been broken now and then by echoes alone.

## The format

`[east, north, null]` was the obvious form for an unknown climb. But the released client library refuses a line with a null there, so it would lose the whole fix. It does read a line without the member.
So `velocity_enu_m_s` is whole or absent, and `velocity_en_m_s` stands in for it when only the climb is unknown.

The fix keeps its best guess inside the device. The Doppler shifts of its satellites and the regions of recent fixes use that as before, so no bound changed.

## Found on the way

`canopy solve` never read a climb. The test for sure peaks used a field that snapshots do not fill, so every snapshot stated zero. The first run of the new rule left its climb out, and an old test noticed.
