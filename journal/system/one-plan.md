# One plan for each epoch

## The problem

`Schedule`, `LoadShedder`, `DutyCycle` and `RangingPace` each both measured and decided, and the device joined them with 18 positional conditions and further rules of its own.
To change what a crowded core does meant editing four places, and a test of one rule had to drive a class through its history.

## The design

| Part | Job |
|---|---|
| `Situation` | One named state (cold, timing, lost, tunnel, regaining or tracking), and what is known of the log, the link, the crowd and the bound |
| `Budget` | What the processor affords |
| `plan_epoch` | A pure function of those two: the parts, the answer's time, the gap, the ranging, and whether to search |
| `HeadStartMeter`, `SignalNeeds`, `CpuMeter`, `CoreQueue` | They keep the history, and fill in the first two |
| `Publisher`, `Ranger`, `Guest` | They carry the plan out |

A run with guests, anchors, slow processors, slow links and slow disks gave the same outputs as before, byte for byte.
In one with a fade and no timestamps, 3 of 14 devices differed in the last digits of a few fixes. That build also found the own window's ride a step earlier, and had other changes of the answer. The difference was not traced.

## What was not done

- **Which search runs is still decided in `steering/`.** The plan only says whether the device may search. Those choices read the tracker after it has rolled to the epoch, and draw random numbers, so they would have to be split from their memory first.
- `RangingPace` remains, as the count of the radio's turns.
- The code is no shorter. The plan lists no costs, and the budget is a set of allowances and not of milliseconds.
