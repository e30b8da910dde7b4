# A crowd whose oscillators stepped together never had a fix again

**Found by:** `canopy sweep`, on seed 810015 at size 600, as a breach of `never_worse_than_alone`. ef1c6463 has it too.

**How it showed:** The oscillators of 13 devices stepped by 0.83 ppm. Alone each lost one second. Together they said `satellites_disagree` to the end of the run.

**Cause:** The assistance showed the step, and each device took it. Its peers' references still had the old rate, and gave a fix from the first half of that window. So it followed them, and the assistance shows a step only once.
Up to about 0.45 ppm the carrier's offset takes up the error. Beyond that the code runs out of the slices within a second.

**Fix:** A proven device whose rate the assistance allows follows no peer whose rate is over 400 Hz beyond that.

**Test:** `Aiding.DoesNotUndoAStep…` has 40 fixes without it, and 120 with it. Four seeds of the sweep's scenario went from 90 to 130 fixes to 245 to 273.

**Cost:** A step of about 0.4 to 0.5 ppm now costs every device the one second that it loses alone. Before, some lost none and some three.

**What failed:** The existing test of a rate allows 1,200 Hz for a tuner that the device is known not to have, and mended two seeds of four. A limit of 50 Hz cost that second after every small step.

## The other breaches of that sweep

Of 33 scenarios, five more broke the rule, all by a `bound_h_m` of 10 km. Their outputs and events fit known rows, each with a twin: a first fix after over 10 s (810003), a fifth neighbour of a faint group (810007),
a restart (810018), listed neighbours that were cut off (810025), and a used data folder (810029).

## Confidence under several skies

An earlier sweep, whose seeds were not kept, had four such scenarios that said 70% and met 14%. We ran six others. Five were within about ten points or cautious in their well-filled bands.
Seed 30 at size 1500 said 84% and met 17% at its end. Its error grew steadily from 4 to 19 m, as a storm rose that no all-clear announced. Such a storm [looks calm](open-storm-without-a-roof.md), so only the bound allows for it.

A hunt of 875,000 fixes at 35b4f9cc said 90% and met 4.5% in its storms. With short ranging it said 56% and met 26%, which was not traced.
Eight new seeds of that threat were cautious from 0.6 on, and up to 16 points too high between 0.2 and 0.5.
