# Predicting the GPS message

## Problem

A GPS block ends at each data bit, so a weak signal loses most of its worth in squaring. A prototype with constant bits showed what knowing them would give. But the generator's
message was too easy: its telemetry word was a constant, every subframe 4 was the same page, and the almanac followed exactly from the ephemerides.

## What real satellites send

We read a receiver's logs of raw subframes from three days of 2024 and 2025, an hour each (`hirokawa/cssrlib-data`). None of it is in this repository.

| Field | In the two logs that we looked into | In the generator |
|---|---|---|
| Telemetry word | One value for all satellites, all hour. It held the week number, which no document promises | Drawn from the seed for all satellites, anew every two hours |
| Reserved bits of subframe 1 | One value for all satellites, all hour | Drawn for each satellite, as before. That is harsher |
| Age of the correction table | Always 31 | Drawn for each satellite |
| Almanac and reserved pages | One to four editions among ten satellites | Three editions, with drawn low bits |
| The record on the air | The one whose toe is up to two hours *ahead* | The same. It was the nearest |

Had the generator and the predictor shared the rule of the nearest record, every test would have passed, and half of real predictions would have been wrong.

`real_bits_bench` holds the predictor against the two logs that come with a navigation file. Of 1,704,711 predicted bits 5,343 were wrong, all in 19 or 20 frames, as many as one
satellite sent before an upload that the file already had. Our first rule, that the earlier of two toes is the newer, was wrong in 120 more frames: an upload can also have a later toe.
GNSS-SDR decodes the generator's message from cold, and gives 69 fixes with a median error of 2.9 m.

## The predictor

An unknown bit changes its word's parity, and through that the polarity of every later word. All of that is linear, so the encoder works on a value and a random tag of the unknowns
in it. Bits with equal tags are known but for a common sign, which a carrier of unknown phase does not need. A window gets the largest such set. One encoder thus serves the generator,
the integration and the time.

## Learning the rest

Nobody reads a word in one pass at 5 to 15 dB-Hz. The device adds up the products of bits up to 80 ms apart, over frames and for the telemetry word over satellites. A beam search
finds the word with valid parity that fits best. In the tests the telemetry word is known after 60 s at 8 dB-Hz, and the reserved words after 90 s at 17.

| `deep` with GPS alone, skies 1 to 4, 60 to 150 s, correlator signal | Good fixes | Worst sky | Median bound |
|---|---|---|---|
| Bits from the ephemeris | 23.3% | 11.9% | 82.3 m |
| With learnt words | 33.7% | 18.1% | 79.8 m |

Two things were not built. Words from peers would only hasten the reserved words, which are a tenth of the seconds, and real satellites share those. The almanac comes back after
12.5 minutes, so a weak device would need most of an hour.

## Time from the ephemeris

A device with GPS alone waited up to 6 s for a subframe. It now holds each window against each satellite's own predicted changes. Satellites send much alike, and a chance match of that is
one event. So each change is scored against the better of "random" and "the same for all", and only what tells satellites apart counts. Over 32 skies, the mean first fix of a lone device at 20 to 25 dB-Hz went from 6.1 to 4.7 s.
A hunt of 19 scenarios found no wrong epoch. The waits after tunnels were not measured.

## What the new bits broke

Changing the bits changes each block's noise, and three tests that had passed narrowly failed. Each showed a real weakness, and none was changed.

| Test | Cause | Fix |
|---|---|---|
| `Subframe.IsReadWholeWhenRangingGivesNoClocks` | Two devices reached odds of 19.0 and 19.7, and 20 are needed | A subframe's start is read by every change that the time gives: flags, some parity, the week and the page's format too. 950 fixes of 960, from 932 |
| `OffsetStamps.SmallLossesThatAddUpMakeNoFixLate` | After a step, the pilots' lock lasted ten epochs, and kept their search off | Pilots that have not shown since a step are sought. A first try, to end the lock sooner, changed nothing |
| `SnapshotCommands.SamplesThatSlipGiveTheRightFixOrNone` | A loss in the very middle gives two equal peaks, which the scan takes for interference | The test for a loss then takes the satellites of the first third |

The first fix hid the subframe from a clock that was 6 s off, and `reflection_fakes_a_subframe` failed. While the count is unknown, the changes that all nearby subframes share are now scored too.
