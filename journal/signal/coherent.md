# Coherent fusion: read the bits together, integrate alone

## Problem

At 5 to 10 dB-Hz a 20 ms block has a ninth of its noise's power, and squaring it throws most of its information away.
To integrate for longer, a device needs the data bits, and only a sum over many peers can show them. The goal was a
median error of 0.7 times that without, on a link that 57 peers' grids already fill.

Figures marked *bench* come from an experiment on the correlator-level signal, with true geometry and 60 devices at 5
to 10 dB-Hz (`bench/coherent/remembering/` at 0c18d70). *Gain* is the information on code delay over that of plain
blocks, for the same peers. Other figures are from `canopy run --virtual`.

## What the deadline allows

A datagram takes up to 300 ms, and slices leave at 0.86 s. So only prompts from before 0.59 s can come back in time:
28 of the 42 bits. With those bits *given*, the bench gain is 3.0, an error ratio of 0.58, before any byte is paid for.
Sharing 32 bits, with the third of the sheets lost that would then be late, gave 1.50 where 28 gave 1.90.

I also worked through complex slices in one round, with a prompt and a slope for every bit. On paper they halve the
peers for a ratio near 0.78, and put all the work at the deadline. They were not built.

## My first guess was wrong

I expected 17 peers' sign bits to give a gain near 2.5. It was 1.10. I had added up the peers' powers as if their
phases were known. They are not, so the evidence is in *products* of prompts. It goes as the square of the power, and
reaches only as far as the peer's frequency is known. There is a threshold, and 17 sign-bit sheets are under it.

| Bench, 17 sheets | Gain |
|---|---|
| 1 bit for each part, frequency as a reference has it (about 2.5 Hz off) | 1.10 |
| 2 bits | 1.31 |
| Unrounded | 1.43 |
| 1 bit, frequency 1.2 Hz off, 5 passes | 1.35 |
| The same with 2 bits for the 6 strongest satellites: nearly the same bytes | 1.73 |
| 2 bits for all, frequency exact | 2.25 |

So a sheet has 2 bits for the strongest six. The sender takes out the frequency that a small filter predicts from
earlier epochs, which cut the frequency error from 2.3 to 1.8 Hz and raised the gain from 1.49 to 1.63.

## The loser: remembering phases

A standing peer's satellites keep their phases, relative to each other, for many seconds. A receiver that remembered
them could sum across satellites too. I expected this to come near the given-bits gain.

| Bench, 20 sheets | Gain |
|---|---|
| No memory | 1.59 |
| Memory, learnt from its own decisions | 1.36 |
| The same, started from 20 epochs of true bits, 8 passes | 1.93 |
| Memory renewed from the true bits in every epoch, 8 passes | 2.10 |

It learnt its own mistakes, and never started by itself. Even a perfect memory gained little, because the sheets' total
power for one bit is barely above their noise. The limit is bytes. It is at 0c18d70, and was removed.

## Paying for the sheets

Nobody walking, 120 s, mean of 4 seeds' medians, correlator signal. A run's median is good to about 8%, so I steered by
the code phase error too.

| Sheets to each peer | Rangings a second | Peers | Error, m | Code phase error, m |
|---|---|---|---|---|
| None | 8 | 57 | 12.9 | 11.4 |
| 2 epochs of 5 | 8 | 47 | 11.5 | 10.7 |
| 2 of 5 | 3 | 54 | 10.3 | 9.6 |
| 3 of 5, 5 passes | 3 | 49 | 9.7 | 8.9 |
| 4 of 5, 5 passes | 3 | 44 | 9.3 | 8.8 |
| All, 5 passes | 3 | 41 | 9.5 | 8.8 |

Ranging reports were the cheapest bytes: a metre of geometry does not show beside 10 m of noise. At 10 to 15 dB-Hz the
order reverses. One epoch of five gave 3.95 m and four gave 4.50 m, against 4.72 m without. So the share follows the
power. On 8 more seeds, 9 passes, 2 rangings or 5 rows each moved the error by 1% at most.

## Keeping the noise honest

A device that chose bits or a frequency to suit its own blocks would make a peak from noise, right where it was
looking. So a satellite's weights come only from peers' sheets and the device's *other* satellites.

Two devices that use each other's sheets still share a term, which could double the variance of their sum. I first
sent sheets one way only. That capped them at half the peers, so I measured the worry: with 40 devices, no signal and
every sheet to everyone, the joint image had a mean of 0.00 and 1.04 times its stated variance (1,200 images). A device
that finds no signal under the bits goes back to plain blocks, and that removes the shared term. A test holds this.

## It can be worse than nothing

The first version shared sheets whenever the signal was weak. Then I tried clusters that I had not tuned on:

| 60 devices, 2 seeds | Without, m | With, m |
|---|---|---|
| 5 to 10 dB-Hz, everyone walking | 11.9 | 15.3 |
| 3 to 8 dB-Hz | 22.8 | 39.9 |

The bits were unreadable and the peers were gone. Worse, the slices claimed a gain of 1.6 to 1.7: each peer's frequency
had been fitted to bits that its own noise helped to choose. Taking each row's weights from its sender's other rows,
and believing the last pass less, brought the claim to 1.2 to 1.3, and raised the real bench gain from 2.41 to 2.49.

An honest claim can steer. Every device sees it in all its peers' grids, so they all stop together when it is less than
the cost. Trials cost too, and a rule fitted to twelve clusters skips the hopeless ones. Two faults showed on new seeds.
Devices that began a trial one by one each saw it fail, and one that stopped in a dip took the rest with it. Devices now
join a trial that others have begun, and are more patient after a good one.

## Not taken

About half of the bits could be computed from the assistance's ephemeris, or remembered from the frame 30 s before,
for no bytes at all. That would probably reach 0.7. But a device is meant to estimate its bits from this window's
signal, and neither is fusion, so neither was built.

## Result

With nobody walking, on samples, the ratio was 0.75 on ten new seeds and start times, and 0.73 on ten more after the
last changes. The goal of 0.7 is missed. The late third of the window cannot be wiped, the sheets cost a sixth of the
peers, and the excess path that the venue shares is the same either way.

## Removed, once there were pilots

A sheet held the same signal as its sender's grid, and shaped the slices of every device that heard it. So a fix rested
on sheets that it did not name, and on sheets that its device had never received. The first promise asks that every grid
whose signal enters a fix is named, and that the parts of an epoch are disjoint. We saw three ways to meet that.

| Option | Why not |
|---|---|
| Log the sheet with its satellites, and name it | It overlaps the grid, so one stretch of signal would have two ids. A grid would also have to list the 10 to 48 senders whose sheets it used: 20 to 96 bytes. |
| Let a fifth of the devices send sheets in place of grids | Disjoint, but the lists remain, and those devices lose their own grid, which is their only witness against the rest. Not built. |
| Rebuild the bits from the ephemeris | It covers three subframes of five, so two seconds in five would have the plain bound. Not built. |

So we measured what sheets were still worth. The first estimate had expected much: known GPS bits lifted its cautious model
from 21% to 78% good at 5 to 10 dB-Hz. Six skies of 80 s each, correlator signal, with the bound of bd4a0de:

| Scenario | Systems | Good with / without, % | Median error, m | Median bound, m |
|---|---|---|---|---|
| `abyss` | Three | 97.9 / 98.6 | 4.5 / 4.5 | 52.1 / 50.4 |
| `deep` | Three | 99.9 / 99.9 | 2.5 / 2.4 | 31.3 / 31.0 |
| `abyss` | GPS | 0.0 / 0.3 | 12.5 / 12.7 | 123 / 128 |
| `deep` | GPS | 99.3 / 98.3 | 4.6 / 5.1 | 45.3 / 49.3 |

With three systems sheets lose: a pilot measures the delay six times as sharply, so GPS holds little of the information
with or without its bits, and the sheets' bytes cost peers. With GPS alone they are worth a tenth of the bound in `deep`.
The runs are short, and sheets take some 20 s to start, so this understates their gain in `abyss`, which was a quarter of
the error and never reached a good fix. We removed them, with 1,200 lines, a second sync in each epoch and 2 ms of CPU.
The last commit that has them is the parent of the one that added this section.
