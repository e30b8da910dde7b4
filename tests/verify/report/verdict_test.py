"""Opens the reports of wrong, crowded, long and recorded runs in Chromium. Usage: verdict_test.py CANOPY"""

import json
import re
import unittest
from collections.abc import Callable
from pathlib import Path

from browser import PHONE, PageTest, canopy

# What a device's line at a second has other than a good fix alone.
Changes = Callable[[int, int], dict[str, object]]


class OtherRuns(PageTest):
    def simulate(self, name: str, scenario: str) -> Path:
        (self.scratch / f"{name}.toml").write_text(scenario)
        canopy("run", self.scratch / f"{name}.toml", "--virtual", "--signal", "correlator",
               "--out", self.scratch / name)
        return self.scratch / name

    def make_up(self, name: str, devices: int, seconds: int, changes: Changes) -> Path:
        """Devices that stand in a row. No log holds their grids, which the checker notes as breaches."""
        folder = self.simulate(name, "duration_s = 3\n[[venue]]\nname = 'row'\ndevices = 1\n")
        run = json.loads((folder / "run.json").read_text())
        (folder / "run.json").write_text(json.dumps(run | {"duration_s": seconds, "stays": []}))
        for device in range(1, devices + 1):
            place = {"lat_deg": 47 + device * 1e-5, "lon_deg": 8 + device**2 % 97 * 1e-5, "height_m": 20}
            truth = place | {"venue": "row", "running": True, "covered": True, "signal": True,
                             "link_bytes": 0}
            fix = place | {"device": str(device), "status": "fix", "latency_ms": 180, "confidence": 1,
                           "bound_h_m": 30, "bound_v_m": 50}
            with open(folder / f"truth/{device}.jsonl", "w") as truths, \
                    open(folder / f"outputs/{device}.jsonl", "w") as outputs:
                for second in range(seconds):
                    epoch = {"epoch": run["start_epoch"] + second}
                    print(json.dumps(truth | epoch | {"age_s": second + 1}), file=truths)
                    print(json.dumps(fix | epoch | changes(device, second)), file=outputs)
        return folder

    def test_wrong_fixes_outside_the_envelope_are_in_the_verdict(self) -> None:
        folder = self.simulate("liars", "duration_s = 30\n[[venue]]\nname = 'hall'\ndevices = 4\n"
                               "[[event]]\nkind = 'liar'\nat_s = 0\nfor_s = 30\noffset_m = 250\n")
        figures = json.loads(canopy("check", "--json", folder))
        self.assertGreater(figures["uncovered_violations"], 0)
        self.open(self.report(folder))
        self.assertIn(f"{figures['uncovered_violations']} of {figures['fixes']} fixes broke a bound outside",
                      self.find("#verdict.doubtful").text)
        self.assertIn("wrong, outside the envelope", self.find("#detail").text)
        self.assertTrue(self.texts("#rates .wrong") and self.texts("#horizontal .wrong"))
        self.assertIn("made without it", self.find("#images-note").text)

    def test_a_vertical_violation_is_shown_as_one(self) -> None:
        heights = {(3, 4): {"height_m": 80}, (2, 7): {"height_m": -80}}
        self.open(self.report(self.make_up("high", 3, 10, lambda *line: heights.get(line, {}))))
        self.assertIn("2 of 30 fixes broke a bound inside", self.find("#verdict.failed").text)
        self.assertEqual(self.selected(), (2, 7))
        self.assertEqual(self.texts("#detail .failed"), ["Height -80.0 m: error 100.0 m over bound 50.0 m"])
        self.assertEqual((len(self.texts("#horizontal .wrong")), len(self.texts("#vertical .wrong"))), (0, 2))
        first, worst = heights
        for control, selection in (("#first-violation", first), ("#next-wrong", worst),
                                   ("#next-wrong", first), ("#previous-wrong", worst),
                                   ("#first-violation", first), ("#worst", worst)):
            self.click(control)
            self.wait(lambda: self.selected() == selection)

    def test_a_broken_sound_bound_is_shown_as_a_violation(self) -> None:
        low = {(2, 4): {"height_m": 40, "sound_bound_v_m": 10}}
        self.open(self.report(self.make_up("sound", 3, 10, lambda *line: low.get(line, {}))))
        self.assertIn("1 of 30 fixes broke a bound inside", self.find("#verdict.failed").text)
        self.assertEqual(self.selected(), (2, 4))
        self.assertIn("violation of a sound bound", self.find("#detail").text)
        self.assertEqual(self.texts("#detail .failed"),
                         ["Height 40.0 m: error 20.0 m over sound bound 10.0 m, bound 50.0 m"])
        self.assertEqual(self.find("#worst").text, "Worst fix: 2.00 times its sound bound")
        self.assertEqual(len(self.texts("#vertical .wrong")), 1)

    def test_the_worst_venue_may_be_one_that_devices_only_visit(self) -> None:
        folder = self.simulate("visit", """duration_s = 45
            venue = [{name = "street", radius_m = 3, devices = 2, churn_per_min = 0, cn0_dbhz = 40},
                     {name = "vault", radius_m = 3, devices = 0, cn0_dbhz = -10}]
            event = [{kind = "transfer", venue = "street", to = "vault", at_s = 33, for_s = 4}]""")
        worst = json.loads(canopy("check", "--json", folder))["worst_venues"][0]
        self.open(self.report(folder))
        self.assertEqual(self.find("#worst-venue").text, f"Worst venue: vault, {100 * worst['rate']:.2f}%")
        self.click("#worst-venue")
        self.wait(lambda: set(self.texts(".venue-name")) == {"vault"})
        self.assertGreater(self.selected()[1], 33)

    def test_guests_have_their_events_and_waits_and_a_return_leads_to_one_that_was_down(self) -> None:
        folder = self.simulate("guests", """seed = 2
            duration_s = 30
            venue = [{name = "hall", radius_m = 9, devices = 3, guests = 5, churn_per_min = 0, cn0_dbhz = 40}]
            event = [{kind = "kill", among = "guests", share = 0.2, at_s = 12, for_s = 3}]""")
        guests = json.loads(canopy("check", "--json", folder))["guests"]
        [killed] = json.loads((folder / "run.json").read_text())["events"][0]["devices"]
        self.open(self.report(folder), "#venue=guests+of+hall")
        self.assertNotEqual(self.selected()[0], int(killed))
        self.assertIn("kill", self.texts("#events text"))
        self.assertEqual(sum(map(int, self.texts("#waits td:nth-child(2)"))), guests["wait_s"]["count"])
        self.click("#waits tr:last-child a")
        self.wait(lambda: self.selected() == (int(killed), 15))

    def test_a_long_verdict_leaves_the_numbers_in_view(self) -> None:
        broken = {"height_m": 80, "latency_ms": 400, "grids": ["1/0/a", "1/0/a"]}
        self.open(self.report(self.make_up("broken", 2, 5, lambda *_: broken)), size=PHONE)
        place = self.script("return byId('detail').getBoundingClientRect()")
        self.assertGreater(self.find("header").rect["height"] + self.find("#selection").rect["height"],
                           PHONE[1])
        self.assertLessEqual(place["bottom"], PHONE[1])

    def test_every_link_is_drawn(self) -> None:
        grids = [f"{peer}/0/a" for peer in range(1, 121)]
        self.open(self.report(self.make_up("crowd", 120, 2, lambda *_: {"grids": grids})))
        self.script("""
            const segment = Drawing.prototype.segment;
            window.ends = new Set();
            Drawing.prototype.segment = function (from, to, ...rest) {
                if (from[1] !== to[1]) ends.add(String([from, to].sort()));
                segment.call(this, from, to, ...rest);
            };""")
        self.click("#all-links")
        self.assertEqual(self.find("#link-count").text, f"({120 * 119:,})")
        self.assertEqual(self.script("return ends.size"), 120 * 119 // 2)

    def test_a_long_run_shows_an_outage_of_one_second(self) -> None:
        outage = {"status": "no_fix", "reason": "too little signal", "reason_code": "weak_signal"}
        folder = self.make_up("long", 3, 67_000, lambda _, second: outage if second == 33_501 else {})
        self.open(self.report(folder), size=PHONE)
        self.assertIn("steps by 2 s", self.find("#stride").text)
        self.assertGreater(self.find("#rates .series").rect["height"], 70)
        self.assertGreaterEqual(self.find("#track .grade-0").rect["width"], 2)
        self.click("#track .grade-0")
        self.assertEqual(self.selected()[1], 33_501)
        self.assertIn("no fix (weak_signal)", self.find("#detail").text)

    def test_a_tap_on_a_devices_own_plot_keeps_that_device(self) -> None:
        outage = {"status": "no_fix", "reason": "too little signal", "reason_code": "weak_signal"}
        folder = self.make_up("taps", 2, 400, lambda device, _: outage if device == 2 else {})
        self.open(self.report(folder), "#device=1&second=0", PHONE)
        place = self.centre("#track")
        for right in range(60, 300, 40):
            before = self.selected()[1]
            self.touch([[(place["left"] + right, place["top"] + 60)]])
            self.wait(lambda: self.selected()[1] > before)
            self.assertEqual(self.selected()[0], 1)

    def test_a_tap_on_a_venues_plot_keeps_the_device(self) -> None:
        outage = {"status": "no_fix", "reason": "too little signal", "reason_code": "weak_signal"}
        folder = self.make_up("venue_taps", 2, 400, lambda device, _: outage if device == 2 else {})
        self.open(self.report(folder), "#device=1&second=0", PHONE)
        place = self.centre("#rates")
        self.touch([[(place["left"] + 180, place["top"] + 60)]])
        self.wait(lambda: self.selected()[1] > 0)
        self.assertEqual(self.selected()[0], 1)

    def test_the_focus_does_not_hide_under_the_bar(self) -> None:
        self.open(self.report(self.make_up("focus", 2, 10, lambda *_: {})))
        self.assertGreaterEqual(self.script("""
            const button = byId("zoom-in");
            scrollBy(0, button.getBoundingClientRect().top - 5);
            button.focus();
            const bar = byId("selection").getBoundingClientRect();
            return button.getBoundingClientRect().top - bar.bottom;"""), -1)

    def test_a_cause_leads_to_a_fix_that_has_it(self) -> None:
        poor = {(2, 3): {"lat_deg": 47.0002}, (1, 5): {"bound_h_m": 75.02}, (1, 7): {"latency_ms": 400}}
        self.open(self.report(self.make_up("rounded", 2, 10, lambda *line: poor.get(line, {}))))
        links = self.script("return [...document.querySelectorAll('#poor a')].map((a) => [a.text, a.hash])")
        self.assertEqual(dict(links), {"error over 15 m": "#venue=row&device=2&second=3",
                                       "bound over 75 m: unknown": "#venue=row&device=1&second=5"})

    def test_jumps_land_on_the_map_after_a_swipe_or_a_zoom(self) -> None:
        wrong = {(3, 4): {"lat_deg": 47.004}, (2, 7): {"lat_deg": 46.99}}
        page = self.report(self.make_up("far", 3, 10, lambda *line: wrong.get(line, {})))
        self.open(page, "#device=1&second=0", PHONE)
        place = self.centre("#map")
        self.touch([[(180, place["top"] + 200 - up)] for up in range(0, 101, 4)])
        self.wait(lambda: self.script("return byId('map').getBoundingClientRect().top") < place["top"] - 20)
        self.assertFalse(self.script("return view.isMoved"))
        for control, selection in zip(("#next-wrong", "#worst"), wrong, strict=True):
            self.find("#map").send_keys("++++++")
            self.script("arguments[0].click()", self.find(control))
            self.wait(lambda: self.selected() == selection)
            self.assertTrue(self.script("return [view.selected.truth, view.selected.fix]"
                                        ".every((place) => view.above.shows(place))"))

    def test_a_device_is_shown_at_a_second_in_which_it_is_present(self) -> None:
        folder = self.make_up("leaves", 2, 10, lambda *_: {})
        for part in ("truth", "outputs"):
            file = folder / part / "2.jsonl"
            file.write_text("".join(file.read_text().splitlines(keepends=True)[:4]))
        self.open(self.report(folder), "#device=1&second=9")
        self.browser.find_element("xpath", "//table[@id='devices']//button[.='2']").click()
        self.assertEqual(self.selected(), (2, 3))

    def test_causes_count_poor_fixes(self) -> None:
        wide = {"bound_h_m": 90, "bound_h_hypothesis": "ride"}
        poor = {(1, 2): wide, (1, 3): wide, (2, 5): {"lat_deg": 47.0002}}
        self.open(self.report(self.make_up("poor", 2, 10, lambda *line: poor.get(line, {}))))
        self.assertEqual(dict(zip(self.texts("#poor a"), self.texts("#poor td:nth-child(3)"), strict=True)),
                         {"bound over 75 m: ride": "2", "error over 15 m": "1"})

    def test_pooled_recordings_with_and_without_truth(self) -> None:
        site = self.scratch / "site.toml"
        site.write_text("duration_s = 12\nsystems = ['G']\n[[venue]]\nname = 'site'\ndevices = 1\n"
                        "walking = 0\nchurn_per_min = 0\ncn0_dbhz = [38, 42]\n")
        canopy("generate", site, "--device", 1, "--out", self.scratch / "a")
        for name, truth in (("surveyed", "truth = 'a.truth.jsonl'\n"), ("unknown", "")):
            trial = self.scratch / f"{name}.toml"
            trial.write_text("navigation = 'a.rnx'\nsystems = ['G']\n"
                             f"[[receiver]]\nsamples = 'a.sigmf-meta'\n{truth}")
            canopy("pool", trial, "--out", self.scratch / name)
            self.open(self.report(self.scratch / name))
            self.assertEqual(self.texts(".system b"), ["GPS L1 C/A"])
            self.assertRegex(self.find("#detail").text, r"bound [\d.]+ m")
            self.assertEqual("No truth was given" in self.find("#verdict").text, not truth)
            self.assertEqual(bool(self.texts("#verdict.passed")), bool(truth))
            self.assertEqual(self.find("#bounds-panel").is_displayed(), bool(truth))
            shown = " ".join(self.texts("#headline, #detail, #map-key, #track-key, #devices"))
            self.assertEqual(bool(re.search("error|good|wrong", shown, re.IGNORECASE)), bool(truth))


if __name__ == "__main__":
    unittest.main()
