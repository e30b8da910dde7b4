# Recording a live device, and a replay that matches it

## The problem

A field day could not be kept. When a model converted a pilot's logs by hand, `canopy pool` gave 72% good fixes where the live daemons had given 0.5% on the same samples.

## Where to record

| Option | Verdict |
|---|---|
| Copy the raw input streams | Keeps every bit, but needs code in each kind of driver, and cannot see one behind shared memory. Live lines would still need their times converted |
| Wrap the device's `Hardware` and `SampleSource` | Sees what the device saw, but adds work before each deadline, and misses the frames that a late or sleeping device skips |
| A second reader of the front end's memory (chosen) | One class records every driver and the library. The device's thread only appends its output lines |

The recording is of the 8-bit baseband frames, so a replay scales them a second time, by a gain near 1. A second thread writes, so a stalled disk costs a gap in the recording and nothing else.
Recording to memory took a daemon from about 26 to 35 ms of CPU a second, in separate runs on a loaded machine. I did not profile that.

At the limit the recording stops. A ring that drops the oldest would never stop, but would delete what cannot be recorded again.

A played device has not made the live run's requests, so a result's token becomes its stated time.

## Why `pool` was too kind

Twelve live daemons with `--multicast` had 7.0% good fixes. Their recordings were pooled with one difference at a time.

| The replay has | Fixes with a bound within 75 m |
|---|---|
| All that the daemons had | 4.1% |
| A fixed list of neighbours, in place of beacons | 99.4% |
| No delay of the samples | 4.8% |
| Three times the search | 7.4% |
| None of the live facts, as before | 99.8% |

I had expected the perfect link to matter. The whole gap is the list: a group that beacons find cannot rule out a crowd that it does not hear. The metadata therefore holds how the device found its neighbours, and `pool` has multicast.

| Case | Live | Replayed |
|---|---|---|
| 15 to 20 dB-Hz, listed | 99.6% | 99.8% |
| 12 to 17 dB-Hz, listed | 66.8% | 60.2% |
| The same under another sky | 47.8% | 51.4% |

The last two have a median bound of 71 to 75 m, where 2 m of bound move the rate by several points. One of them misses the aim of 5 points. The errors have both signs, and I did not trace them.

`canopyd` does not take the recorded delay. A delay makes it check its deadlines against a synchronised wall clock, which would refuse every recording as late.

## Not replayed

The link's losses and reach, a short CPU, bulletins, guests, and all but the longest recording of a device that restarted. The live pilot ran on loopback, so it does not show what the first costs. Recording which peers' grids came in each epoch would be the next step.
