# Pooling recordings offline

## Problem

A first field trial has recordings and a tape measure, but no link and no ranging radio. Daemons playing those recordings needed
real time, a common start and ranging timestamps, and without them gave no fix and no reason.

The figures below are for twelve generated recordings of 70 s at 15 to 20 dB-Hz, with three systems, three sample rates, starts up
to 5 s apart, and oscillators known to 2 ppm. Each list is seeds 1 to 4 of `bench/apps/pool/surveyed.py FOLDER --seconds 70`, on one
sky. No row had a fix outside its bounds.

## One timeline

The core needs no real clock, so each recording is stepped on its own count of samples, and a shared timeline decides only when
datagrams change hands. A stated start can be a second off. I first meant to run twice, once to learn the true starts. That is not
needed: a device's deadline says where its samples lie in GPS time, and moving a recording on the timeline is invisible to its
device. The price is that no datagram has a true time, so a trial has no audit of the link. It does keep what `replay` needs.

## A rough height is no barometer

I first fed each antenna's surveyed height, added to the rough position's, as a barometer. The first test gave 20 of 48 fixes
outside their vertical bound: the rough height was 45 m off, and the device took it to be good to 8 m. The heights are now marked as
relative. They separate the floors, and say nothing of the absolute height.

## Searching harder

A live device tries nine frequencies a second, and 2 ppm holds 360. The snapshot solver might have primed each receiver, but it sums
at most 300 ms, and I did not try it. Offline there is no deadline, so the same search simply gets more work.

| Work in a deep search | Good fixes |
|---|---|
| As live | 72, 70, 82 and 40%. In three of the trials some receiver never found the signal |
| 12 times that | 100% in all four |

This also exposed a fault in the core. Two receivers of twelve, and other ones with each setting, took a find that only their peers'
grids supported, and rested for good. A device without timestamps now reads its clock from its own signal alone.

## What a survey is worth

Given as distances, the survey left each trial one or two receivers at its rim with bounds of 90 to 160 m and errors of 3 m. The
bound allowed for a rotation and a mirror image that the survey rules out.

The plain cure is to shift the grids by the surveyed offsets. I did not build it, because offsets along a building's walls in place of
east and north are an easy mistake, and would give confident wrong fixes. The layout is still solved from the distances and the signal,
and the survey only bounds its error: by the distance between the two, plus the survey's own limits. A wrong survey then narrows nothing.

| The trial is given | Good fixes | Bound at 95%, m |
|---|---|---|
| Offsets | 100% in all four | 58, 57, 58, 58 |
| Offsets turned by 10° | 92, 91, 93, 91% | 91, 86, 78, 85 |
| Distances and heights | 92, 91, 92, 91% | 91, 85, 123, 148 |
| Nothing: `--solo` | 0% | 737 to 875 |

Offsets turned by 40°, or with east and north swapped, gave the figures of the distances. At first a survey turned by 10° was worse than
none, at 74, 94, 89 and 60% against 91, 84, 91 and 85%. I had compared the survey's bound with the ranges' Gaussian taken at 5.3 sigmas, but
a Gaussian joins the signal's noise in quadrature and costs far less than that.

## Slips in the survey

I had concluded above that a wrong survey narrows nothing. That holds for a survey that is turned, and is false for one wrong offset. The
distances come from the offsets, so with two offsets exchanged every range fits the wrong place exactly, the layout agrees with the survey, and
the two receivers get each other's position at confidence 0.99. Scoring by `true_origin` hid it, since the truth came from the same offsets.

| Option | Why not, or what it gave |
|---|---|
| Let the device's own grid object | One epoch at 15 to 20 dB-Hz has a region of over 100 m, wider than most slips |
| Run `--solo` first, and average its fixes | Doubles the time of every sound trial, and says nothing of a receiver that cannot fix alone. Not built |
| Place each receiver by its logged grids, after the pooled pass | Chosen. It costs a sound trial no second pass, and a receiver needs no fix of its own |

On twelve receivers and 45 s, the averaged places agreed with the survey to 2.7 m on each axis. It found exchanged offsets (222 and 217 m), a
wrong sign (87 m) and feet (3.3 times), and after the second pass no fix was wrong.

I first compared distances alone, since that needs no orientation. By calculation that misses a wrong sign across the line to a compact
group: 120 m of error at 200 m changes the distances by under 10 m. So offsets are compared as vectors, under the best turn and mirror image.
The stated sigmas were 4 to 9 m, which put the threshold near 35 m. The pairs' median misfit scales them down where a site allows.
