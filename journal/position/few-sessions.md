# Partners for a radio with few sessions

## The problem

With `ranging.partners`, a device that asked its peers in turn filled its radio in the first second, and stayed full. A newcomer got only the places that a leaver had freed. In a test with eight sessions its
median geometry term was 90 m, and is now 24 m.

## What was tried

The figure is the share of seconds whose geometry allows a good fix, from `neighbourhood_bench station shop --partners 6 --duration 60 --from 22`, on one or two seeds. Under 0.04 is noise.

| Design | `station` | `shop` |
|---|---|---|
| Peers in turn, with 25 s of ranges | 0.32 | 0.70 |
| Keep two, visit the others for 4 s, choose by lot, with 50 s of ranges | 0.50 | 0.80 |
| Choose by the information that a range adds to the own place and bias | 0.64 | 0.78 |
| Choose near peers | 0.63 | 0.79 |
| Both | 0.63 | 0.82 |
| Near peers, and keep three | 0.46 | 0.83 |
| Near peers, with visits of 10 s | 0.62 | 0.79 |
| Near peers, and leave no place spare for newcomers (chosen) | 0.69 | 0.82 |

- The first design kept half of the places and gained nothing. A session lasts if either end keeps it, so three quarters were kept and hardly any changed.
- With four places and none kept, a tenth of the peers dropped out of the pool, because the layout fell apart.
- I expected the gain to come from meeting many partners. A device with six places has only about seven in its graph, since a visit blocks its place for 12 s more. The gain comes from
  being *surrounded*: partners drawn by lot lie towards the crowd's middle, where a bias of the own ranges passes for distance.
- Peers without a place must come first. Worth 2 on the scale of `worth_of`, an arriving train gave 0.81, and worth 8 it gave 0.91.
- A field in the report for free places was not needed. A request to a full radio costs only a turn.

## Result

Thirty shoppers within 40 m who stay for 100 s, distances to 40 m, 80 s, skies 41 to 44, correlator signal. "Before" also lacks the [longer memory](fifty-seconds-of-ranges.md).

| Sessions | Good fixes before | After | Worst sky after | Waits before | After |
|---|---|---|---|---|---|
| 2 | 0% | 0% | 0% | Never | Never |
| 4 | 12% | 25% | 7% | Never | 52, never |
| 6 | 76% | 84% | 76% | 11, 22 | 9, 24 |
| 8 | 93% | 97% | 93% | 8.5, 13 | 7, 10 |

The bound leaves out three pairs and frees the own bias, so no choice of partners can make four enough.

## Capture

A wrong peer can stand near, and can hold a visitor's place by asking on. It cannot displace a kept partner, and a report alone holds no place. Six forgers, or six liars with long ranges, around three victims
made no claim false in eight audited runs with six sessions. The forgers took a lever to 0.91 of its claim, so the margin there is thin: the search for other minima leaves out only a fifth of a device's partners.
