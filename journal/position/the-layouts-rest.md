# Which group a layout takes to be at rest

Figures are for the red line of `scenarios/lines.toml` under sky 7102, from 30 to 86 s, on correlator outputs. A train of 52 leaves a hall of 43, and later stops at a platform of 23.

## The problem

For 15 s after the train had gone into its tunnel, the hall had almost no good fix. Its reach was 130 to 200 m, and its geometry 40 to 60 m.
I first blamed the count of wrong peers, which the train keeps at 21. But a trace showed that 38 of the 40 pooled peers were *unsettled*.

Ranges show only relative motion, and the layout put the majority at rest. That was the train. So each device in the hall had a free drift of its own and six seconds of ranges, and ties added up across all of them.
Half of the hall's requests also went to the train, which was in no pool.

## Options

| | Good fixes | In the hall |
|---|---|---|
| The majority rests | 69.9% | 74% |
| This device's group rests, if it is eight or more and a quarter of the layout | 77.2% | 88% |
| That, and a peer that drifts and has no sky position gets only a probe's turns | 79.9% | Not recorded |

The choice of rest changes no distance and no relative velocity, and steering already followed a layout whose rest rides. A quarter is more than can be wrong, and is what the fit needs to hold its frame.
A narrower rule, for groups that stand on the ground, was written and never run. It would have left a small train its loose ties.

## What is left

- While both groups have a signal, the other one is half of the pool and still drifts device by device. One shared drift for a vehicle would tie it better.
- At the arrival the platform's drifts scatter by more than the 2 m/s that make a group, so it stays unsettled for about five seconds after the train has its signal.
