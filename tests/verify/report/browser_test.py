"""Opens the report of a real run in Chromium and works its controls. Usage: browser_test.py CANOPY"""

import json
import math
import os
import shutil
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from selenium import webdriver
from selenium.webdriver import ActionChains, Keys
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.support.ui import Select, WebDriverWait

CANOPY = sys.argv.pop(1)
MARKUP = "</script><img src=x onerror=\"document.title='ran'\">&amp;é"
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
churn_per_min = 0
[[event]]
kind = "kill"
venue = {json.dumps(MARKUP)}
at_s = 32
for_s = 4
"""


def canopy(*words):
    return subprocess.run([CANOPY, *map(str, words)], check=True, stdout=subprocess.PIPE, text=True).stdout


def start_browser(profile):
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for flag in ("headless", "disable-gpu", "disable-quic", "no-first-run", "disable-background-networking",
                 "disable-component-update", "disable-sync", "disable-dev-shm-usage", "window-size=1300,1000",
                 f"user-data-dir={profile}"):
        options.add_argument(f"--{flag}")
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    return webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options)


class Report(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        scratch = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        (scratch / "<b>hall.toml").write_text(SCENARIO)
        cls.folder = scratch / "run"
        canopy("run", scratch / "<b>hall.toml", "--virtual", "--signal", "correlator", "--audit",
               "--out", cls.folder)
        cls.figures = json.loads(canopy("check", "--json", cls.folder))
        # Away from the run's folder, so that it can lean on no other file.
        cls.page = scratch / "page.html"
        canopy("report", cls.folder, "--out", cls.page)
        cls.browser = cls.enterClassContext(start_browser(scratch / "profile"))

    def setUp(self):
        self.browser.get(self.page.as_uri())

    def tearDown(self):
        self.assertEqual(self.browser.get_log("browser"), [])

    def find(self, selector):
        return self.browser.find_element(By.CSS_SELECTOR, selector)

    def count(self, selector):
        return len(self.browser.find_elements(By.CSS_SELECTOR, selector))

    def picture(self):
        return self.browser.execute_script("return document.getElementById('map').toDataURL()")

    def seek(self, second):
        self.find("#time").send_keys(Keys.HOME + Keys.RIGHT * second)

    def line(self, part, device, second):
        epoch = json.loads((self.folder / "run.json").read_text())["start_epoch"] + second
        lines = map(json.loads, (self.folder / part / f"{device}.jsonl").read_text().splitlines())
        return next(line for line in lines if line["epoch"] == epoch)

    def test_headline_is_the_checkers(self):
        self.assertEqual(self.find("#verdict").text, "No promise was broken.")
        self.assertEqual(self.find("#headline dd").text, f"{100 * self.figures['good_fix_rate']:.2f}%")

    def test_loads_nothing_else(self):
        self.assertEqual(self.browser.execute_script("return performance.getEntriesByType('resource')"), [])

    def test_names_stay_text(self):
        self.assertEqual(self.find("h1").text, "Canopy: <b>hall")
        self.assertIn(MARKUP, self.find("#venue").text)
        self.assertIn(f"kill in {MARKUP}", self.find("#events").text)
        self.assertEqual(self.count("img, h1 b"), 0)

    def test_slider_shows_the_recorded_fix(self):
        before = self.picture()
        self.seek(38)
        device = self.find("#device").get_attribute("value")
        fix, truth = self.line("outputs", device, 38), self.line("truth", device, 38)
        error = 111_190 * math.hypot(fix["lat_deg"] - truth["lat_deg"],
                                     (fix["lon_deg"] - truth["lon_deg"]) * math.cos(math.radians(47.6)))
        detail = self.find("#detail").text
        self.assertAlmostEqual(float(detail.split("error ")[1].split()[0]), error, delta=0.2)
        self.assertAlmostEqual(float(detail.split("bound ")[1].split()[0]), fix["bound_h_m"], delta=0.06)
        self.assertIn(f" {fix['peers']} peers", detail)
        self.assertIn("second 38", self.find("#images-note").text)
        self.assertNotEqual(self.picture(), before)

    def test_a_killed_device_says_so(self):
        venues = Select(self.find("#venue"))
        venues.select_by_index(next(k for k, option in enumerate(venues.options) if MARKUP in option.text))
        self.seek(34)
        self.assertIn("missed", self.find("#detail").text)

    def test_a_click_follows_a_device(self):
        device, right, down = self.browser.execute_script("""
            const other = [...view.states.values()].find(
                ({device}) => device !== view.followed && device.venue === view.followed.venue);
            const [x, y] = view.toPixels(other.truth);
            view.canvas.scrollIntoView({block: "center"});
            return [other.device.id, x - view.frame.width / 2, y - view.frame.height / 2];""")
        pointer = ActionChains(self.browser)
        pointer.move_to_element_with_offset(self.find("#map"), right, down).click().perform()
        self.assertIn(f"Device {device},", self.find("#detail").text)

    def test_bounds_and_links_can_be_shown_for_all(self):
        for box in ("#all-bounds", "#all-links"):
            before = self.picture()
            self.find(box).click()
            self.assertNotEqual(self.picture(), before)

    def test_play_advances_time(self):
        before = self.find("#now").text
        self.find("#play").click()
        WebDriverWait(self.browser, 60).until(lambda _: self.find("#now").text != before)

    def test_pooling_raises_the_peaks(self):
        solo, joint = self.browser.execute_script("""
            const {satellites} = run.images.frames.at(-1);
            return ["solo", "joint"].map((kind) =>
                satellites.reduce((sum, satellite) => sum + Math.max(...satellite[kind]), 0));""")
        self.assertGreater(joint, 1.5 * solo)
        self.assertGreaterEqual(self.count("#solo .satellite"), 4)
        self.assertGreaterEqual(self.count("#joint .satellite"), 4)

    def test_plots_are_drawn(self):
        titles = self.browser.find_elements(By.CSS_SELECTOR, "#bounds .cell title")
        fixes = sum(int(title.get_attribute("textContent").split()[0]) for title in titles)
        self.assertEqual(fixes, self.figures["fixes"])
        self.assertEqual(self.count("#events .event"), 1)
        for plot in ("#rates", "#latency", "#link"):
            self.assertGreater(self.find(f"{plot} .series").rect["width"], 500)


if __name__ == "__main__":
    unittest.main()
