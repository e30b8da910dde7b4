# Three faults of the report's page

**Found by:** a model that reviewed the history and the pages of version 0.2.

**How it showed:** "error over 15 m" led to a fix that erred by 2.4 m. On a phone, a tap on the timeline changed the device. The focus could hide
under the bar.

**Cause:** The page judged a rounded bound, and took any other poor fix for a large error. A tap snapped to the nearest outage of any device, and
selected that device. The browser takes what is under a sticky bar for visible.

**Fix:** The page is told which limits each fix passed. A tap moves only the second. A focused control is scrolled clear of the bar.

**Test:** `test_a_cause_leads_to_a_fix_that_has_it`, `test_a_tap_on_a_venues_plot_keeps_the_device` and `test_the_focus_does_not_hide_under_the_bar`
in `verdict_test.py`.

**Cost:** None that was measured; no device code changed.

**What failed:** Nothing was tried and dropped.
