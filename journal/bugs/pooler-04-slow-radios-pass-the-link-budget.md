# Slow radios passed the link's budget

Found by the tester `pooler`, a model.

## How it showed

Sixteen live daemons, whose samples came 160 ms late, filled 60 kbit/s. When the link slowed, their load reached 107% of the budget.

## Cause

A device counts seconds by its samples, and sends well inside them. Behind that radio its message left just after the edge of a true second. It then moved earlier, across the edge, and six messages fell within five seconds.

## Fix

A device whose samples may be late plans for five sixths of its budget. The test is `LinkBudget.MessagesThatMoveEarlierBehindSlowRadiosKeepTheBudget`, which reached 110% before.

## What failed

Counting a sliding window of 4.93 s still gave 101%, since a move of under 70 ms crosses the edge unseen. A window of 5 s would withhold steady messages.

## Cost

A full link has a sixth fewer peers behind a live radio. The effect on fixes was not measured. A device with a prompt radio does not allow for its peers' slow ones.
