# Three complaints about sound inputs

**Found by:** the tester `inputs`, a model, among its leads.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A SigMF file was cut as "retuned" where its second capture stated L1 and its first no frequency | The first is read as L1, but was compared as unknown | It is L1 in both | `Describing.ReadsOnWhere…` |
| Unsigned samples of 12 bits in 16 drew "wrong sample format?" | Their mean is far from the middle, so signed ones fitted better | A format that gives the same values but for an offset is no other | `Reading.TwelveUnsignedBits…` |
| By the tester's model, one station's file that was 58 minutes old gave `ephemeris_expiring` in 31 of 102 instants | Satellites that had set were counted, with their old records | Only those above the horizon count | `InputMonitor.TheOldRecords…` |

The tester left no script for these, and the third was not tried on a station's real file.

**Cost:** An orbit is computed for each record at each look at the status.
