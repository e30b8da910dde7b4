# A radio that the daemon opens itself, and ephemerides that it fetches

## The problem

A first pilot had to write a service for its SDR, guess the samples' delay, and fetch navigation files by its own script. A pipe cannot say that samples were lost: the daemon infers a loss from late arrivals, 2 to 4 s afterwards and only to a millisecond.

## Where the driver runs

| Option | Why it was taken or left |
|---|---|
| A program that writes to the pipe | The pipe carries neither gaps nor the delay |
| A program behind `--frontend` | It must then supply the assistance, the sensors and the neighbours too, which is most of the daemon's options again |
| **In `canopyd`** | One option. The service's sandbox must be opened for USB, which a drop-in does only for those who want it. `libcanopy` does not link SoapySDR |

- **Gaps.** Lost samples are replaced by zeros and their frames are marked, so the resampler, the mixer and the count stay in step. With timestamps the count is exact, and the code phase survives an overflow.
  A stamp that would put the count ahead of real time is taken for a step of the radio's clock. Without stamps, the size cannot be told from a backlog, so one frame is marked and the arrivals do the rest.
- **An unplugged radio** is counted by the host's clock, from its last block on. That can only undercount, by any backlog of that block.
- **The delay** is one buffer, plus the least lag on the radio's clock in 0.2 s, plus 10 ms. The 10 ms is a guess, which no hardware has checked.
- **The bias tee is off by default,** and is switched off explicitly, since some radios keep it. Drivers name it `biastee`, `bias_tx` or `biasT_ctrl`, so any switch that begins with `bias` counts.
- **A driver must be named.** SoapySDR otherwise asks every module, and some broadcast on the network.

## The download

libcurl brings about thirty libraries, which every daemon of a simulated metro would load for nothing. So it is opened at the first download.
A file that is cut off between records still parses, and so does a mirror's old copy. Both show as fewer satellites now or within three hours. Records that warn of a satellite count too, or a file with a new warning would be refused.
`Download.NoFailureOrDamageReplacesAGoodFile` has ten kinds of failure, from a server on loopback. TLS and the real servers have not been tried.
