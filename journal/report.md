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
