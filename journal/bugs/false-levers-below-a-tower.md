# Two false levers beside wrong barometers

**Found by:** the regression `depth_below_a_tower` on seed 864, when a change to ranging redrew its noise. Twelve rates of loss on the link, without that change, showed the same claim and a second one. No bound broke.

## A height of the wrong sign

**How it showed:** A `sound_lever` was 15.1 m off in height, and claimed 12.5 m.

**Cause:** Two devices were 25 m apart in height, and their barometers showed 5 m. Their own range was rejected as blocked, and two short ranges joined them through a third device.
The bound allowed for the wrong sign of the height between the two ends. But the wrong sign was that of the 20 m to the third device.

**Fix:** The bound also takes the worst range of the best path: its shown height, plus the true height that its length and residual allow.

**What failed:** The first form trusted a path through devices 70 m away, which had moved aside and hidden the height. Long ranges now count with their whole length.
Five hundred seeds of a made-up tower never showed the fault in the layout's own trials.

**Test:** `regressions/geometry/height_of_the_wrong_sign_on_a_path`.

## A jump to a wrong minimum

**How it showed:** A `lever` was 28.5 m off, and claimed 27.7 m.

**Cause:** The barometers of two devices 200 m below stepped by 200 m. Their ranges bent the layout, and four sound devices jumped together. The search for other minima moves one device at a time, and found none.

**Fix:** The last epoch's layout counts as another minimum, so the lever's jump joins its bound for that epoch.

**Test:** `regressions/geometry/jump_as_far_barometers_fail`.

## Cost

With [the longest lever](open-false-lever-beside-timely-liars.md), these two fixes left the good fixes of `station`, `life/commute`, `eight-riders` and `five-riders` as they were, on one seed of 45 s. `small-rooms` lost one of 274.

## Left

The false `sound_lever` [at 30abb6bd](a-find-at-rest-gave-a-walker-a-ride.md) was not run again. The tester `doubter`, a model, had false levers by 1 and 6% at d4d3db7e, with this scenario.
At c09b3d4a it comes to 0.96 and 0.98 of the claims. We did not trace whether a later change mended it or only redrew its noise.

```toml
seed = 1015
duration_s = 36
origin = {lat_deg = -43.6, lon_deg = -67.7}
systems = ["G", "C"]
ranging = {timestamps = true, range_m = 300}
venue = [{name = "a", devices = 5, cn0_dbhz = [25, 29], radius_m = 40, churn_per_min = 0, floors = 3},
  {name = "b", devices = 6, cn0_dbhz = [10, 14], radius_m = 8, churn_per_min = 0, height_m = -40}]
event = [{kind = "bad_barometer", venue = "b", at_s = 24, for_s = 3, offset_m = -60, share = 0.3},
  {kind = "bad_barometer", venue = "a", at_s = 0, for_s = 1, offset_m = 240, share = 0.6},
  {kind = "bad_barometer", venue = "b", at_s = 25, for_s = 8, offset_m = -240, share = 0.3},
  {kind = "bad_barometer", venue = "a", at_s = 0, for_s = 1, offset_m = 240, share = 0.3},
  {kind = "pause", venue = "a", at_s = 9, for_s = 4, share = 0.5}]
```

At 0dfab748 the regression `liar_on_a_busy_channel` with GPS alone passed its `sound_lever` twice, by 98.3 m against 89.4. It held again at 34696953, though no change between them aimed at it. So that fault is probably still there, and it is not traced.
