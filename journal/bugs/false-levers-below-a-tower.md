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

## Two more

Other runs passed their claims too, and had other causes: [a room laid flat beside its hall](false-lever-of-a-room-laid-flat.md), and [a liar that a fix on the assistance leaves out](false-sound-lever-on-the-assistance.md).
