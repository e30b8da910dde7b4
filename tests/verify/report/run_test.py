"""Opens the report of a simulated run in Chromium and works its controls. Usage: run_test.py CANOPY"""

import json
import math
import re
import unittest
from typing import Any

from browser import DESKTOP, PHONE, PageTest, canopy
from selenium.webdriver import ActionChains, Keys
from selenium.webdriver.common.actions.wheel_input import ScrollOrigin
from selenium.webdriver.support.ui import Select

MARKUP = "</script><img src=x onerror=\"document.title='ran'\">&amp;é#a=1"
SCENARIO = f"""
duration_s = 40
[[venue]]
name = "hall"
devices = 8
cn0_dbhz = [20, 25]
churn_per_min = 0
[[venue]]
name = {json.dumps(MARKUP)}
east_m = 2000
devices = 1
cn0_dbhz = [30, 35]
churn_per_min = 0
[[event]]
kind = "kill"
venue = {json.dumps(MARKUP)}
at_s = 32
for_s = 4
[[event]]
kind = "fade"
venue = "hall"
db = 99
at_s = 31
for_s = 3
"""
LONE_DEVICE = 9


class SimulatedRun(PageTest):
    @classmethod
    def setUpClass(cls) -> None:
        super().setUpClass()
        (cls.scratch / "<b>hall.toml").write_text(SCENARIO)
        cls.folder = cls.scratch / "run"
        canopy("run", cls.scratch / "<b>hall.toml", "--virtual", "--signal", "correlator", "--audit",
               "--out", cls.folder)
        cls.figures = json.loads(canopy("check", "--json", cls.folder))
        cls.start = json.loads((cls.folder / "run.json").read_text())["start_epoch"]
        cls.page = cls.report(cls.folder)

    def setUp(self) -> None:
        self.open(self.page, "#device=1&second=25")

    def seek(self, second: int) -> None:
        self.find("#time").send_keys(Keys.HOME + Keys.RIGHT * second)

    def choose_venue(self, name: str) -> None:
        venues = Select(self.find("#venue"))
        venues.select_by_index(next(k for k, option in enumerate(venues.options) if name in option.text))

    def line(self, part: str, device: int, second: int) -> Any:
        lines = map(json.loads, (self.folder / part / f"{device}.jsonl").read_text().splitlines())
        return next(line for line in lines if line["epoch"] == self.start + second)

    def scale(self) -> float:
        return self.script("return view.pixelsPerMetre")

    def test_headline_is_the_checkers(self) -> None:
        self.assertEqual(self.find("#verdict.passed").text, "No promise was broken.")
        self.assertEqual(self.find("#headline dd").text, f"{100 * self.figures['good_fix_rate']:.2f}%")

    def test_waits_are_the_checkers_and_lead_to_their_start(self) -> None:
        hall = self.figures["riders_by_venue"]["hall"]
        self.assertIn(f"Any-age rate {100 * hall['any_age_rate']:.2f}%", self.find("#any-age").text)
        # The signal's return leaves under 10 s of the run, so it starts no wait.
        self.assertEqual(self.texts("#waits td")[:3], ["Start at 0 s", "8", f"{hall['wait_s']['p50']:.1f} s"])
        self.choose_venue("All")
        self.assertEqual(self.texts("#waits a"), [f"{MARKUP}: Start at 0 s", "hall: Start at 0 s"])
        self.click("#waits a")
        self.wait(lambda: self.selected() == (LONE_DEVICE, 0))

    def test_the_lost_seconds_are_the_checkers(self) -> None:
        lost = self.figures["riders_by_venue"]["hall"]["lost_seconds"]
        self.assertTrue(lost[0]["cause"].startswith(("wait ", "wide: ")))
        self.assertEqual(self.texts("#ledger td:first-child"), [loss["cause"] for loss in lost])
        self.assertEqual(self.texts("#ledger td")[1], f"{100 * lost[0]['strict']:.2f}%")

    def test_loads_nothing_else(self) -> None:
        self.assertEqual(self.script("return performance.getEntriesByType('resource')"), [])

    def test_names_stay_text(self) -> None:
        self.choose_venue(MARKUP)
        self.wait(lambda: f"device={LONE_DEVICE}" in self.browser.current_url)
        self.browser.refresh()
        self.assertEqual(self.find("h1").text, "Canopy: <b>hall")
        self.assertEqual(set(self.texts(".venue-name")), {MARKUP})
        self.choose_venue("All")
        self.assertIn(f"kill in {MARKUP}", self.find("#events").text)
        self.assertEqual(self.texts("img, h1 b, #unknown:not(:empty)"), [])

    def test_slider_shows_the_recorded_fix(self) -> None:
        before = self.picture(), self.picture("side")
        self.seek(28)
        fix, truth = self.line("outputs", 1, 28), self.line("truth", 1, 28)
        error = 111_190 * math.hypot(fix["lat_deg"] - truth["lat_deg"],
                                     (fix["lon_deg"] - truth["lon_deg"]) * math.cos(math.radians(47.6)))
        rise = abs(fix["height_m"] - truth["height_m"])
        for axis, numbers, hypothesis in (
                ("horizontal", [error, fix["bound_h_m"]], fix["bound_h_hypothesis"]),
                ("vertical", [fix["height_m"], rise, fix["bound_v_m"]], fix["bound_v_hypothesis"])):
            text = self.find(f"#detail-{axis}").text
            for shown, number in zip(re.findall(r"[\d.]+(?= m)", text), numbers, strict=True):
                self.assertAlmostEqual(float(shown), number, delta=0.2)
            self.assertIn(f"({hypothesis})", text)
        self.assertIn(f" {fix['peers']} peers", self.find("#detail").text)
        self.assertNotEqual(self.picture(), before[0])
        self.assertNotEqual(self.picture("side"), before[1])

    def test_images_are_the_selections(self) -> None:
        seen = set()
        for device in (1, 2, 3):
            Select(self.find("#device")).select_by_value(str(device))
            self.assertIn(f"Device {device}, second 25.", self.find("#images-note").text)
            seen.add(self.find(".solo .satellite").get_attribute("d"))
        self.assertEqual(len(seen), 3)

    def test_an_outage_has_no_images(self) -> None:
        self.seek(32)
        self.assertIn(f"no fix ({self.line('outputs', 1, 32)['reason_code']})", self.find("#detail").text)
        self.assertEqual(self.texts(".satellite"), [])
        self.assertIn("no images for second 32, since it had no fix", self.find("#images-note").text)
        self.click("#images-note a")
        self.wait_for_text("#images-note", "Device 1, second 30.")

    def test_each_system_has_its_legend_and_its_axis(self) -> None:
        self.assertEqual(self.texts(".system b"), ["GPS L1 C/A", "Galileo E1 pilot", "BeiDou B1C pilot"])
        used = {satellite["id"] for satellite in self.line("outputs", 1, 25)["satellites"]}
        self.assertEqual(set(self.texts(".joint .satellite[stroke-dasharray=none]")), used)
        self.assertEqual(self.texts(".system button"), self.texts(".joint .satellite"))
        self.assertIn("-200", self.texts(".system:nth-child(1) .joint text"))
        self.assertNotIn("-200", self.texts(".system:nth-child(2) .joint text"))
        self.click(".system:nth-child(2) button")
        marked = self.find(".system:nth-child(2) button").text
        self.assertEqual(self.texts(".satellite:not(.dim)"), [marked, marked])

    def test_pooling_raises_the_peaks(self) -> None:
        solo, joint = self.script("""
            const peaks = (packed, prns) => unpack(packed, prns.length).map((taps) => Math.max(...taps));
            const frame = run.images.frames[1][25];
            return [3, 4].map((k) => frame.flatMap((system) => peaks(system[k], system[2])));""")
        self.assertGreater(sum(joint), 1.5 * sum(solo))

    def test_a_venue_has_its_own_devices_timeline_and_reasons(self) -> None:
        self.assertEqual(len(self.texts("#device option")), 8)
        self.assertEqual(sorted(self.texts("#devices button")), self.texts("#device option"))
        self.assertNotIn("kill", self.find("#events").text)
        self.assertNotIn("down", self.texts("#reasons a"))
        hall = self.find("#rates .series").get_attribute("d")
        self.choose_venue(MARKUP)
        self.assertEqual(self.texts("#device option"), [str(LONE_DEVICE)])
        self.assertNotEqual(self.find("#rates .series").get_attribute("d"), hall)
        self.browser.find_element("link text", "down").send_keys(Keys.ENTER)
        self.wait_for_text("#detail", "missed (down)")

    def test_reasons_are_counted_as_the_checker_does(self) -> None:
        self.choose_venue("All")
        eligible = map(int, self.texts("#reasons td:nth-child(2)"))
        counts = dict(zip(self.texts("#reasons a"), eligible, strict=True))
        expected: dict[str, int] = {}
        for reason, count in self.figures["reasons"].items():
            code = reason.split(": ")[-1]
            expected[code] = expected.get(code, 0) + count
        self.assertEqual({code: count for code, count in counts.items() if count}, expected)
        self.assertEqual(sum(map(int, self.texts("#hypotheses td:nth-child(3)"))), self.figures["fixes"])

    def test_links_lead_to_the_worst_fix_and_the_longest_outage(self) -> None:
        for link, figure in (("#worst", "worst_error_over_bound"), ("#outage", "longest_outage_s")):
            self.click(link)
            worst = self.figures[figure]
            self.wait(lambda: self.selected() == (int(worst["device"]), worst["epoch"] - self.start))

    def test_an_address_restores_a_selection(self) -> None:
        self.click("#devices tbody tr:nth-child(2) button")
        self.seek(17)
        self.wait(lambda: "second=17" in self.browser.current_url)
        address, detail = self.browser.current_url, self.find("#detail").text
        self.open(self.page, address[address.index("#"):])
        self.assertEqual(self.find("#detail").text, detail)
        self.click("#outage")
        self.wait(lambda: self.find("#detail").text != detail)
        self.browser.back()
        self.wait_for_text("#detail", detail)

    def test_an_address_of_another_run_is_explained(self) -> None:
        self.open(self.page, "#venue=%3Cb%3Ex&device=77&second=-1")
        self.assertEqual(self.find("#unknown").text,
                         "This run has no venue <b>x and no device 77 and no second -1.")
        self.assertIn("Horizontal: error", self.find("#detail").text)

    def test_numbers_stay_in_view_and_nothing_overflows(self) -> None:
        for size in (DESKTOP, PHONE):
            self.open(self.page, size=size)
            self.assertGreater(self.find("#time").rect["width"], 280)
            self.assertLessEqual(self.script("return document.documentElement.scrollWidth"), size[0])
            for scroll in (0, 1500):
                place = self.script(f"scrollTo(0, {scroll}); return byId('detail').getBoundingClientRect()")
                self.assertTrue(0 <= place["top"] and place["bottom"] <= size[1], place)

    def test_a_narrower_window_is_drawn_again(self) -> None:
        self.resize((700, 720))
        self.wait(lambda: self.find("#rates .series").rect["width"] < 700)
        self.assertEqual(self.selected(), (1, 25))

    def test_a_click_selects_a_device(self) -> None:
        right, down = self.script("""
            const [x, y] = view.above.toPixels(view.states.get(5).truth);
            return [x - view.above.width / 2, y - view.above.height / 2];""")
        self.click("#map", right, down)
        self.assertIn("Device 5:", self.find("#detail").text)

    def test_keys_and_buttons_zoom_move_and_reset(self) -> None:
        picture, scale = self.picture(), self.scale()
        self.find("#map").send_keys("++-")
        self.assertAlmostEqual(self.scale() / scale, 1.4)
        self.click("#zoom-out")
        self.assertAlmostEqual(self.scale(), scale)
        self.find("#map").send_keys(Keys.LEFT)
        self.assertNotEqual(self.picture(), picture)
        self.click("#reset")
        self.assertEqual(self.picture(), picture)

    def test_the_wheel_scrolls_the_page_and_zooms_only_with_control(self) -> None:
        scale, top = self.scale(), self.centre("#map")["top"]
        origin = ScrollOrigin.from_viewport(300, 400)
        ActionChains(self.browser).key_down(Keys.CONTROL).scroll_from_origin(origin, 0, -100).key_up(
            Keys.CONTROL).perform()
        self.wait(lambda: self.scale() > scale)
        scale = self.scale()
        ActionChains(self.browser).scroll_from_origin(origin, 0, 100).perform()
        self.wait(lambda: self.script("return byId('map').getBoundingClientRect().top") < top)
        self.assertEqual(self.scale(), scale)

    def test_two_fingers_zoom_and_one_scrolls_the_page(self) -> None:
        self.open(self.page, size=PHONE)
        place = self.centre("#map")
        x, y = place["left"] + place["width"] / 2, place["top"] + place["height"] / 2
        for right, down in ((1, 0), (0, 1)):
            scale = self.scale()
            self.touch([[(x + sign * right * apart, y + sign * down * apart) for sign in (-1, 1)]
                        for apart in range(40, 81, 10)])
            self.wait(lambda: abs(self.scale() / scale - 2) < 0.05)
        self.assertEqual(self.script("return visualViewport.scale"), 1)
        self.touch([[(x, y - up)] for up in range(0, 101, 20)])
        self.wait(lambda: self.script("return byId('map').getBoundingClientRect().top") < place["top"] - 20)

    def test_bounds_and_links_can_be_shown_for_all(self) -> None:
        for box in ("#all-bounds", "#all-links"):
            before = self.picture()
            self.click(box)
            self.assertNotEqual(self.picture(), before)

    def test_play_advances_time(self) -> None:
        self.click("#play")
        self.wait(lambda: self.selected()[1] != 25)

    def test_the_page_stands_still_through_an_outage(self) -> None:
        self.open(self.page, "#device=1&second=32", PHONE)
        tops = [self.script("select({second: arguments[0]}); return byId('timeline').offsetTop", second)
                for second in range(28, 38)]
        self.assertLess(max(tops) - min(tops), 25)

    def test_a_link_leads_to_the_worst_venue(self) -> None:
        self.choose_venue("All")
        self.click("#worst-venue")
        self.wait(lambda: Select(self.find("#venue")).options[1].is_selected())

    def test_plots_hold_every_fix(self) -> None:
        for plot in ("#horizontal", "#vertical"):
            fixes = sum(int(title.split()[0]) for title in self.texts(f"{plot} .cell"))
            self.assertEqual(fixes, self.figures["fixes"])
        for plot in ("#rates", "#track", "#latency", "#link"):
            self.assertGreater(self.find(f"{plot} .series").rect["width"], 500)


if __name__ == "__main__":
    unittest.main()
