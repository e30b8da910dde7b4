# Peers with coarser records broke the bound of a device with an exact file

**Found by:** the tester `porter`, a model.

**How it showed:** Nine daemons had records that were off by Gaussian draws of 48 m, and said so. A weak tenth had the exact file, and 33 of its
37 fixes were outside a bound, by up to 1.35 times. With its peers' file it had none.

**Cause:** A slice lies about the range that its sender predicted, and the reader took that for its own prediction. The sender's record error thus
entered the pooled range, which was weighed and bounded by the accuracy of the reader's record. The same held for the ionosphere's terms, for
another issue of data, and for the peers' places that are read from their grids. A device could even differ from itself: a file that came in
mid-epoch was used to read a window that the former file had made. The simulator gave every device one file, so no search could see any of it.

**Fix:** The difference now cancels. Every grid has a 15-bit digest of its records and terms. A device that meets another digest states its
predicted ranges, and asks for its peers'. The reader shifts each slice by the difference of the two predictions, and leaves out a slice whose
difference it does not know. A new file waits for the next epoch, and the former one is kept for 30 s, so that a renewal costs no fix. The
audit's record holds the differences, for the replay. See `sharing/record_book.h`.

**Test:** `TwoFiles.*` in `tests/promises`, on the new `navigation` table of a venue, and `RecordBookTest.*`. On real daemons the weak device now has
0 of 37 fixes outside a bound, and errs by 4 m at the median.

**Cost:** Grids have format 4, and are 2 bytes longer. Where files or systems differ they are 18 bits longer for each satellite, which adds 27% to a
usual datagram, and two devices lose their first epoch of each other. In 32 virtual pools of two or three files that cost 14 of 12,200 fixes. The CPU was not measured.

**What failed:** Nothing that was built. These were weighed and dropped:

- Sending only the sender's accuracy leaves the listed ranges wrong, and lets each peer's file bring one more wrong satellite.
- Always sending the predictions needs no memory, but costs every pool the 27%.
- The grid has about 8 spare bits, which are too few for a digest that would keep its length.
