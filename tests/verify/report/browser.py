"""What the browser tests share: the program under test, headless Chromium, and ways to read the page."""

import os
import shutil
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path
from typing import Any

from selenium import webdriver
from selenium.common.exceptions import StaleElementReferenceException
from selenium.webdriver import ActionChains
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.remote.webelement import WebElement
from selenium.webdriver.support.ui import WebDriverWait

CANOPY = sys.argv.pop(1)
DESKTOP = (1300, 720)
PHONE = (360, 640)


def canopy(*words: object, statuses: tuple[int, ...] = (0,)) -> str:
    done = subprocess.run([CANOPY, *map(str, words)], capture_output=True, text=True)
    assert done.returncode in statuses, done.stderr
    return done.stdout


def start_browser(profile: Path) -> webdriver.Chrome:
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for flag in ("headless", "disable-gpu", "disable-quic", "no-first-run", "disable-background-networking",
                 "disable-component-update", "disable-sync", "disable-dev-shm-usage",
                 "disable-smooth-scrolling", "window-size=1400,1000", f"user-data-dir={profile}"):
        options.add_argument(f"--{flag}")
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    return webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options)


class PageTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls) -> None:
        cls.scratch = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        cls.browser = cls.enterClassContext(start_browser(cls.scratch / "profile"))

    def tearDown(self) -> None:
        self.assertEqual(self.browser.get_log("browser"), [])

    @classmethod
    def report(cls, folder: Path) -> Path:
        """Writes the page away from the run's folder, so that it can lean on no other file."""
        page = cls.scratch / f"{folder.name}.html"
        canopy("report", folder, "--out", page)
        return page

    def resize(self, size: tuple[int, int]) -> None:
        self.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", {
            "width": size[0], "height": size[1], "deviceScaleFactor": 1, "mobile": size == PHONE})
        self.browser.execute_cdp_cmd("Emulation.setTouchEmulationEnabled", {"enabled": size == PHONE})

    def open(self, page: Path, address: str = "", size: tuple[int, int] = DESKTOP) -> None:
        self.browser.get("about:blank")
        self.resize(size)
        self.browser.get(page.as_uri() + address)

    def find(self, selector: str) -> WebElement:
        return self.browser.find_element(By.CSS_SELECTOR, selector)

    def texts(self, selector: str) -> list[str]:
        return self.script("return [...document.querySelectorAll(arguments[0])].map((e) => e.textContent)",
                           selector)

    def script(self, text: str, *arguments: object) -> Any:
        return self.browser.execute_script(text, *arguments)

    def wait(self, condition: Any) -> None:
        # A page that is being drawn again can replace an element between two calls.
        WebDriverWait(self.browser, 60, poll_frequency=0.05,
                      ignored_exceptions=[StaleElementReferenceException]).until(lambda _: condition())

    def wait_for_text(self, selector: str, text: str) -> None:
        self.wait(lambda: text in self.find(selector).text)

    def centre(self, selector: str) -> dict[str, float]:
        """Scrolls the element to the middle of the window, and returns its place there."""
        return self.script("arguments[0].scrollIntoView({block: 'center'});"
                           "return arguments[0].getBoundingClientRect().toJSON()", self.find(selector))

    def click(self, selector: str, right: float = 0, down: float = 0) -> None:
        self.centre(selector)
        ActionChains(self.browser, duration=0).move_to_element_with_offset(
            self.find(selector), right, down).click().perform()

    def picture(self, canvas: str = "map") -> str:
        return self.browser.execute_async_script(
            "requestAnimationFrame(() => arguments[1](byId(arguments[0]).toDataURL()))", canvas)

    def selected(self) -> tuple[int, int]:
        """The device and the second, as the controls show them."""
        return int(self.find("#device").get_attribute("value")), int(self.find("#now").text.split()[0])

    def touch(self, steps: list[list[tuple[float, float]]]) -> None:
        moves = [("touchMove", step) for step in steps[1:]]
        for kind, fingers in [("touchStart", steps[0]), *moves, ("touchEnd", [])]:
            points = [{"x": x, "y": y, "id": k} for k, (x, y) in enumerate(fingers)]
            self.browser.execute_cdp_cmd("Input.dispatchTouchEvent", {"type": kind, "touchPoints": points})
