# Cold start by ballots

## Problem

With assistance good to 300 m, 20 ms and 0.1 ppm, about 100,000 cells remain: clock within a code period, frequency, bit
edge and place. At 5 to 10 dB-Hz the right cell stands under 2 σ in one device's second, summed over all satellites. A
whole profile is 2,048 cells for each satellite and guess, and a peer's share of the link is about 120 bytes.

## Options

Summing whole profiles needs relays, and all peers on the same guess. Instead each device tries three guesses from its own
shuffled deck and sends the best 13 cells of each, 2 bytes a cell. The receiver moves every vote onto its own clock. By our
estimate the right cell is in one list in ten, and any wrong one in one in 200, so a few seconds of votes show it.
Nothing is assigned and no one is needed.

Seconds until half of `abyss.toml` has a fix, within 60 s, on seeds 1 to 5. The losers were one-line changes in
`Finder::conclude` at 63b2139.

| Design | Start, s |
|---|---|
| Each searches alone, and peers follow any finder | never, never, never, 7, never |
| Each also counts its own ballots over 20 s | never, never, 46, 7, 44 |
| Each counts everyone's ballots | 5, 9, 6, 6, 7 |

We had estimated 15 s for the last. It fails in turn at 2.5 to 7.5 dB-Hz, where a receiver that is handed the start still fixes.

## Quick rounds, and a wrong guess

Every fourth round shares the second between all frequencies. We added it to start a station sooner, and it does not: 3 s
with or without, on five seeds, because among 40 devices someone draws the right guess anyway.

It turned out to be needed for another reason. With a software radio's ±2 ppm and a 45 dB-Hz signal, the first guess to
pass was a Doppler sidelobe. The half-block phase that reads Doppler wraps at 50 Hz, so steering then walked the device
from sidelobe to sidelobe, and the velocity solution settled with each satellite on a different one. Of 30 solo devices'
seconds, 79% were available, and Doppler was 12 Hz off at the 95th percentile.

| Change | Available | Doppler p95, Hz |
|---|---|---|
| A quick round covers the whole range at 70 Hz steps | 90% | 2.9 |
| At 35 Hz steps, and slices whose 5 ms quarters turn at over 48 Hz are dropped | 99.8% | 2.5 |

The 70 Hz step looked like a fair saving for strong signals. But 35 Hz off is already 8.7 dB down, near the first sidelobe's 13.
