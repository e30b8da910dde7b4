# The reach within which a radio answers surely

**This design was taken back,** since it [let a ride break a bound](../bugs/a-sure-reach-hid-a-desertion.md). Commit 45b30fce has it.

## The problem

With [real Wi-Fi errors](../testing/wifi-ranging.md), half of the exchanges fail at 25 m, and the longest range is about 40 m. A partner within 0.85 of the longest range who fell silent counted as left behind.
So a device seemed deserted for good in 35 to 40% of its epochs. That disputed its sky position, added a ride to its lever, and rebuilt its layout in every epoch. Many requests also went to peers who seldom answer.

## The design

`SureReach` counts requests and answers in the inner half of the reach and in the rest. If the outer band is answered under 0.75 as often, by three deviations, the reach counts as 0.59 of the longest range. A lossy link loses both bands alike, and changes nothing.

A true desertion also silences far partners, and must not teach the device that its radio is short. So a batch of 16 requests counts only if two in the outer band were answered. Fellow riders in that band can still let a desertion count, and near partners must then show it.

## What it gains

Good fixes from 14 to 40 s in a hall of 22 with distances alone, on correlator signal. With the model's errors that hall has 98%.

| | Seed 401 | Seed 402 |
|---|---|---|
| Before | 16.4 | 5.9 |
| **The sure reach** | 19.8 | 11.4 |
| A smaller excess for the ties of near ranges, by their own residuals (88490e22) | 16.8 | 5.9 |
| Both | 20.6 | 11.4 |

With the later changes to the ties, seed 402 went from 6.6 to 15.0. As ceilings, it had 20 with no desertion at all, 28 with an excess of 2 m, and 36 with both.

## What is left

I expected the false desertions to be the whole loss. But a ride's reach by the fix stays near 63 m, where the model's is 47. Partners lie within about 20 m, so a ride can pass them all, and each range is a fifth too long.
The level beside that ride is about 78 m, so a few metres would win most of these seconds.
