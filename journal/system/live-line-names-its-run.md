# A live sensor line names its run

## The problem

Local time starts at zero in every run, so an earlier run's line in a `--sensors` file looked like a new one. The feed guessed who had written a file from its birth and change times, looked for its place again after
a trim, and watched for a minute for lines that were written back. Five bugs had each added a rule. Two wrong answers were left: a file that was copied while the daemon was down, and one that was written back late or slowly.
A file that was written ahead gave the same inputs.

## The design

A live line carries the boot id and `CLOCK_BOOTTIME`. `SensorGate` judges each line by itself: this boot, after the first sample, not in the future, not seen before. So `LineSource` may read anything any number of times, and at
any doubt it starts again from the first byte. The driver no longer needs the daemon's count of samples, which it could only guess.

## Options

| Option | Result |
|---|---|
| Guess from the file (commit b367a66) | The two wrong answers above, and 2 s of sound readings skipped after each write-back that it noticed |
| A run id that the daemon hands to the driver (on paper) | It needs a channel back, which a motion driver lacks, and a list that is written before the daemon starts would have none |
| The wall clock (on paper) | It steps, and a board without a battery repeats its times at each boot |
| `CLOCK_BOOTTIME` alone | It repeats at each boot too. Without the check of the boot id, 6 of the simulation's 12 seeds fail |
| Drop whatever is older than the newest line (on paper) | It needs no set of seen lines, but loses a late ranging result behind a prompt motion line |
| Boot id and `CLOCK_BOOTTIME`, with the hashes of the last 30 s | Chosen |

## The test

`SensorSimulation` drives the real feed on a real file under a simulated clock. A driver appends, delays lines by up to 10 s, and is killed in mid-line. The file is rotated, copied, trimmed at any byte, restored, and emptied and written back in
blocks up to 70 s later. The daemon stalls and restarts, and the machine reboots into the same range of times. Every reading must come once, at its own time, and only to its own run. 1,500 seeds of two minutes pass, and the suite keeps 12, which take 0.7 s.

| Taken out | Seeds of 12 that fail |
|---|---|
| The check of the boot id | 6 |
| The set of seen lines | 12 |
| The order of lists | 12 |
| Reading on in a rotated file | 12 |
| The comparison of the last bytes read, leaving only that of the size | 7 |

## What a tester found

The tester `breaker`, a model, found that the manual's first driver ended when the daemon restarted, since it held only one end of each pipe. It also found that a list which is given only on a change is gone after a rotation and a restart, so the
manual now asks for it every second. And a distance whose exchange was just before the first sample was named as a fault at every start, which it no longer is.

## Costs and limits

A file of `at_ns` lines that was written ahead no longer plays beside live samples. It was the twin of the wrong answer.

After a rewrite the whole file is parsed again, so a very long log delays fresh lines, though it cannot misdate them. At the start only its lists are parsed.
Lines that a rewrite destroys before the daemon has read them are lost, as they are to any reader.
