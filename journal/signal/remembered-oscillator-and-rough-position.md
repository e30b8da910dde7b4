# What a device brings to a start: its last fix, and a rough position

## The last fix

The log already kept the last clock rate and tuner's offset, but the band around them grew by 3 Hz a second without end. After ten minutes it was useless. The log kept no velocity, so a restart in a vehicle searched at rest.

- The band now stops at 0.5 ppm, which is what temperature usually does to a compensated crystal.
- The state also holds the place and the velocity. They stand before the carrier under a tag of their own, so an older state is read by the same code.
- A follower with timestamps starts at the remembered tuner's offset.

All of it only says where to look first. A test moves the oscillator by 1.5 ppm while the device is down, and devices at 17 dB-Hz still have fixes within 20 s.

**The world flattered this.** A used device had exactly the same oscillator on its earlier day. Each day now has its own temperature term within 0.5 ppm, so two days differ by 0.41 ppm rms, and a quarter of the devices lie outside the band.
The tuner's offset stays, since it comes from the synthesiser's steps.

**What it gains.** In `life/stragglers` over six skies, used devices start the cluster after 6 s, and new ones after 7. Their waits for a good fix are the same, 11 and 13 s, because the search no longer sets those.

## A rough position among the sensor lines

`canopyd` had only a constant `--position`, which a phone leaves behind. A `position` line now replaces it. With `--position` 100 km wrong, a recording of 14 s gave fixes with such lines, and none without.

| Question | Choice | Why not otherwise |
|---|---|---|
| Does it *follow* the device? | Never | That claim keeps a witnessed bound from growing, and needs a place that moves with the device in every second, in a tunnel too. A cell's place does not. The daemon also samples the lines once a second, which alone is 100 m at the fastest ride |
| What is its limit? | The line's, plus 100 m for each second of its age and for two more | The own signal is compared with the assistance. With the bare limit, a rider's true signal would lie outside it and be doubted |
| And when the driver stops? | The limit grows on. `--position` returns only if the last line lay within its limit | To fall back always would put a traveller back at home |
| Do its changes show a ride? | No: `position_jumps` | A jump of 90 m to another access point, in a second without signal, moved the reference by as much and gave it 90 m/s |

We first took rides only from an assistance that follows, or whose last two steps agreed. That lost the abrupt start of a ride for front ends that move smoothly without claiming to follow, and an existing test showed it. So the jumping kind says so itself.
