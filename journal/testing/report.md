# The report is drawn in the browser, from integers

## The problem

A district is 1,000 devices for 90 s, and each fix names about 40 grids: 3.6 million links. The page must be one file
and open at once, and its text comes from users' scenarios.

## Choices

- **Links as bit masks.** Each device lists its peers once, and each second is a hexadecimal mask over that list: 10
  characters for 40 peers. With positions as whole decimetres from the device's first place, the made-up district of
  `bench/check` is a page of 3.4 MB, and one venue 162 KB. That was small enough that I did not add compression, which
  would have made the page depend on `DecompressionStream` and load asynchronously.
- **Sums in C++, drawing in script.** The page gets the checker's own figures and histogram cells. It computes no
  figure, so it cannot disagree with `canopy check`, and thinning the map of a long run changes no number. The report
  watches the checker's single pass over the files: 1.20 s for the district, against 1.12 s for the check alone.
- **A canvas for the map, SVG for the plots.** Only the map has thousands of marks that change with the slider.
- **No library.** A plotting library would be committed outside code, and larger than a station's whole page.
- **Escaping in one place.** All data is one JSON element with `<` escaped, and the script sets only text nodes. The
  browser test names a venue `</script><img src=x onerror=...>`.

## The correlation image

The grids hold power over code delay at one Doppler, so the honest picture is a curve for each satellite, not a
two-dimensional heat map. On a common scale the solo curves would be flat lines at the foot of the joint ones (peaks of 1 to
15 σ against 38 to 50 σ on `station.toml`), so each has its own scale, and the same grey band of ±3 σ. What the eye
should take is the dots: scattered over 150 m alone, and in one column with 37 peers.

My first browser test asserted that the highest joint peak was 1.5 times the highest solo peak, and failed at 1.43 with
eight devices. The best of eleven faded satellites is a lucky draw; pooling lifts the *rest*. The test now sums the peaks.

# Second pass: the page said things that were not so

Used in a browser, the first page had a family of faults with one cause. Each panel thinned or chose its data in its own way and
did not say so. The images were one device's, at the nearest kept second. "Every link" stopped at 5,000 of 42,569. The timeline
took the mean of a step, so an outage of 1 s in a step of 67 s was a dip of 1.5%. The verdict counted only covered fixes, and was
green over 239 wrong fixes in 240. The rule now is that a panel shows the selection or says that it cannot, and that thinning
keeps the worst case.

## Images for every device

A frame was 41 numbers in JSON for each satellite, alone and pooled: about 7 KB with 28 satellites, so 150 frames of one device.
It also had a fault that nobody had reported. Pilots were labelled `G..` and sampled on GPS's axis of ±293 m, while their taps end at ±117 m.

| Option | Outcome |
|---|---|
| Ship grids and alignments, and sum in the page | Not built. It would hold every fix, but needs the fusion written a second time in JavaScript, and `bad-day`'s alignments alone are 100 MB. |
| 41 numbers a curve, for 5,000 fixes | Not built: 35 MB by arithmetic. |
| The 9 taps as one byte each, in base64, and a spline in the page | Chosen. 0.8 KB a frame. |

I had meant to keep two points for each tap, fearing that a spline would bend a pilot's narrow peak. Against the receiver's own
interpolation, on 57,000 curves with a peak over 10 σ, a Catmull-Rom spline through the 9 taps is off by 1.5% (GPS) and 1.8% (pilots) of
the peak at the median, and 2.3% at most. That is two pixels, and the peak moved by at most a sixth of a tap in 99% of them.

A run of up to 5,000 device-seconds now has every fix's images. A larger one ranks them: the featured device, then wrong and worst
fixes by their error over bound, then regular seconds. The price is 0.25 ms of CPU for each frame, in the device's own `shift_grid`
and `join`. It needed one more change. `find_alignment` read and checksummed the device's whole file for each frame, which is
quadratic in the run's length, and which the limit of 150 frames had hidden.

## Thinning a long run

A plain stride loses the very seconds that a link must lead to. Each device now also keeps its worst fix, and each second in which it
loses or regains a fix or begins or stops being wrong. Good against poor is not such a change, since a bound near 75 m flickers.
Each grade has its own allowance, or a device with many outages would use it up before its one violation.

The strides first came from devices × duration. With the default churn that overstates a 600 s run twofold (77 devices, 40 at a time),
and an hour sevenfold, so they now come from a count of the truth's lines.

Fixes in the windows in which a device enters or leaves have no truth line, but the checker judges them. The first page had no
point for them, so a violation there could be counted and not be found. The plot of error against bound is now counted by the report,
since the checker's cells are horizontal and covered only; a test holds its sum to the checker's count.

## Links

I expected 40,000 lines to need a raster of their own. Drawing each pair once, a step of the slider on `district.toml` takes 45 ms
with all 40,050 links, against 15 ms without, in headless Chromium with no GPU. So the limit simply went.

## Gestures

`touch-action: none` made the map a trap on a phone, where it is as wide as the page. With `pan-y`, one finger scrolls the page, and
Chromium still hands two fingers to the script, also when they part vertically; the test pinches both ways. Safari was not tried.

## Tenfold inputs

Audited correlator runs of three systems, on a loaded 32-core machine. CPU seconds and peak memory:

| Run | `check` | `report` | Page |
|---|---|---|---|
| 40 devices, 60 s | 0.12 s, 21 MB | 0.7 s, 39 MB | 2.1 MB |
| 10 venues of them | 1.2 s, 48 MB | 2.7 s, 89 MB | 5.5 MB |
| 40 devices, 600 s | 1.2 s, 115 MB | 2.8 s, 140 MB | 5.8 MB |

Time is linear, and the page opens in under half a second. The worst gap was the checker's memory in a long run. It read eight
devices ahead, and as the checking thread is the slower side, all eight lay waiting.

| Devices read ahead | 1 | 2 | 3 | 4 | 8 |
|---|---|---|---|---|---|
| 600 s: wall time, s | 1.21 | 0.87 | 0.64 | 0.55 | 0.53 |
| 600 s: peak memory, MB | 36 | 48 | 62 | 70 | 136 |
| District, not audited: wall time, s | 2.57 | 1.66 | 1.23 | 1.14 | 1.11 |

Four it is. Memory still grows with the length of a run, since one device's records are read whole.
