# Riders far from their assistance never found the signal after a tunnel

**Found by:** A model's scenario of a long line.

**Cause:** After a loss, a device searched around its assistance, which the train had left far behind.

**Fix:** It [searches around its last fix](../signal/search-after-a-loss.md), also after a restart.

**Test:** `WideSearch.ARiderHasAFixAtEveryStopOfALineOf18Km` and `WideSearch.ARiderWhoRestartsFarFromItsAssistanceLooksAroundItsLastFix`.
