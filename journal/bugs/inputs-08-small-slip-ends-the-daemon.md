# A loss of a few samples passed for a wrong IF

**Found by:** the tester `inputs`, a model.

**How it showed:** Six lost samples on a strong signal ended the daemon with "every satellite has two peaks".

**Cause:** After the loss, the replicas lie three chips from the peak. The skirt of a band-limited peak ripples there with a period of a chip. The taps read 0.7, 0.9, 1.7, 3.1, 3.5, 2.0, 0.6, 1.5 and 3.1, which are twins with a null between them, for as long as the device looks there.

**Fix:** A test that fails is followed at once by up to eight more, and one of those must fail too. They also correlate 2 and 4 chips to each side, and leave out a satellite that is four times as strong there.

**Test:** `Pooling.AFewLostSamplesDoNotPassForAWrongIf`.

**Cost:** A wrong IF is named one test later, which is up to a second or two of signal. Each further test costs about three epochs of correlating.

**What failed:** The tester read the cause as one peak that is summed at two taps in turn. A second test, with a veto on taps whose powers alternate, was built for that. It still refused six of seven recordings: both taps had their power at once, at 0.83 to 1.33 of the product of their means.
