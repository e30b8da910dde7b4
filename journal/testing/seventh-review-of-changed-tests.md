# Changed tests, from ef1c6463 to 9974251f

The reviewer wrote none of the changes, and read the diff without running the tests. The last commit reviewed is 9974251f. No test was deleted, and `tools/safeguards.toml` is unchanged.

**Three tests of `SurveyedReceiver` changed with 00806347, and two are weaker.** The receiver now signs nothing beside outliers, on purpose.

| Test | Verdict |
|---|---|
| `TwoReflectionsOfAnySizeCannotHideASlope` | Weaker. It required a true statement at six sizes, and now accepts silence at the four over 5 m. It should say which sizes are silent |
| `GivesNoAllClearFromAPlaceThatIsSurveyedWrongly` | Weaker. It required a warning in four cases, and now accepts silence in all, though the guide names warnings as the sign of a wrong survey |
| `GivesNoAllClearWithoutAllSatellites…` | As strict. It requires silence under a calm sky, and a warning in a storm |
| `crowd_of_liars_within_the_anchors_region` | Stricter. The same scenario must now pass. A variant with a faint own signal is a new expected failure |
| The doctored audit | As strict. Its honest NMEA omits wide fixes, and a new case catches one that does not |
| Anchors and bulletins | As strict. They certify their anchors, and more refusals are checked |
| The rest | They add cases or assertions, or follow a renamed field or page |

Both weaker tests still forbid a false all-clear. This review did not mend them.

## Mended since

Both now name each case's outcome. Two reflections of 2, 4 and 7 m give an all-clear that holds, and those of 12, 25 and 100 m give nothing. A survey that is 9, 20 or 1,000 m off to the east gives a warning,
and one that is 9 m off to the south or 30 m in height gives nothing. Over eleven draws of the noise, 9 m gave a warning in 16 of 22 and nothing in the rest, and 20 m or more across always a warning.
5 m gave an all-clear in 9 of 11. So did 30 m of height in 4, before the test of the level that `measure_ionosphere` adds. That is the guide's "notices only large ones".

The guide named only warnings as the sign of a wrong survey, and a silent receiver's log blamed the sky. With a fix and no statement, the log now names `--surveyed` among the causes and gives the fix's distance from it, and the guide names gaps too.
A warning in place of the silence was rejected, because devices use a warning's plane, and a wrong survey makes that false.
