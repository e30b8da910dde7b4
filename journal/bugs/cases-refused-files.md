# Sound files that were refused, or read as something else

**Found by:** a model that read public reports and sample files.

| File | Cause | Fix | Test |
|---|---|---|---|
| RINEX 2 of another system, joined to a sound file | Only `J:` in the header marked such a file. Worse, Galileo's records under the type `N` were read as GPS's | The type, the system's letter, or a letter before a record's number skips the file | `Rinex.SkipsAJoinedFileOfAnotherSystemHoweverItIsMarked` |
| RINEX 4.02 that ends with GLONASS's ionosphere terms | A last record needed two lines, and this one has one | Its own length | `Rinex.AFileMayEndWithTheOneLineOfGlonassIonosphereTerms` |
| A measured rate just under 2 Msps | The limit was meant for the radio's setting | It allows 0.1% for the crystal | `Describing.ARadioThatIsSetToTheLeastRateMayRunSlow` |
| A WAV that states its tuning | The `auxi` chunk was skipped | It gives the IF, in its binary or its XML form | `Describing.AWavsTuningGivesItsIf` |
| Distances with decimal commas, `sep=`, a title, or ids such as `1.0` | The first line had to be the header, and quotes protected no separator | The header is the first line that names the columns, and ids are numbers like any other | `TrialFile.DistancesAsASpreadsheetSavesThem` |

**What is not guessed:** `1,250` or `1.250` is read as a decimal only if the table's other cells or its separator show that. The first version refused only the comma. Respelling three tables in 131 ways then showed
one silent misread, which earlier releases had too: `1.200` among whole numbers and semicolons was read as 1.2 m. The navigation file, the true track and Galileo's codes showed none. A WAV's start time is not used, because
the chunk names no zone. A tuning that leaves L1 outside the band is named and passed over, since a radio behind a converter writes such files, and they worked before.

**Not checked:** No file of a real recorder was at hand, so the tests write both forms of `auxi` themselves.
