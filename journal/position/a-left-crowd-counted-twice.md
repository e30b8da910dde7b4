# A crowd that has left counted twice

## The problem

A change to the link redrew `PassingTrain.LeavesASoundPlatformItsNarrowBounds`, and one seed fell to 71 narrow bounds of 120, where the test asks for 75. Twelve devices stay on a platform, and a train of 45 has fallen silent.
On the two worst seeds, all but one of the 83 wide bounds counted one to three peers as wrong for standing near a possible antenna. That made three to five wrong of eleven.

The silent train causes that, since it could supply a repeater's five. The same train also allows for eleven wrong peers, and [its credit](../bugs/crowd-04-a-train-ends-a-platforms-fixes.md) already stands for those, beside a count of a quarter.

## Options

| Option | Verdict |
|---|---|
| Give a listed neighbour that has been silent the odds of [silence](silence.md) | The cure that rests on evidence. The platform would have to listen to pips beside a list of 56, and the link, the census and the test all change. Not built |
| Leave out the near peers themselves, and not the worst of that number | It would narrow every such verdict. Not built |
| Under a credit, count near peers only where they and a fifth of those heard outnumber the former crowd's fifth | Kept |

Three peers under a repeater and two liars are five wrong peers, of the eleven that the credit allows for. Five liars who lie on the layout can pull as far without standing together, and they never raised the count.
So the worst case is the same. **It is still a narrowing by argument.** That one case rested on a count at the fix's risk, and now rests on the credit, whose test is not at that risk.

## Result

The eight seeds went from 97, 111, 107, 86, 109, 119, 71 and 100 to 105, 118, 117, 99, 115, 119, 95 and 106.

Eight audited runs put a knot of three to five under a repeater 10 to 35 m off, beside two liars on the same heading, from before or after the train left. Their 10,000 fixes had no violation and no false claim.
The worst error was 0.44 of its bound, with the change and without.

A second tester, a model that had not written the change, drew 95 audited runs. Each had a knot of three to five under a repeater 25 to 130 m off, and one to three liars on its heading. These began before the train left, began after it, or crept there in steps.
Their 119,000 fixes had no violation and no false claim, and the worst error was 0.68 of its bound. Six of the worst runs were repeated on a build from before the change. Each had the same worst error there, and 3 of them had any other bound.
Only 8 of the 95 had a good fix, so few of the bounds were narrow. An audited `canopy hunt` got through one seed, with 8 scenarios and 6,400 fixes, and broke nothing. That is too small to count for much.

## After the review

[The review](../testing/seventeenth-review-of-changed-tests.md) found that this rule also passed over a majority: nine of eleven near one antenna counted as two wrong. So they now count again once they and a fifth are half of those heard.
What is left is one to three peers of eleven, where the bound is narrower than 2a8cfd6a's by argument alone. No test of its own holds that limit. The first option above would replace the rule.
Before that limit was added, 46 audited runs put six to nine of twelve under a repeater after the train had left. Their 75,700 fixes had no violation or false claim, and the worst error was 0.29 of its bound.
