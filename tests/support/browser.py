"""A study's page in headless Chromium, used as a viewer would use it."""

import os
import math
import re
import shutil
from pathlib import Path
from typing import Any, NamedTuple, Optional

from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.support.select import Select

from support.cluster import TIMEOUT_S, wait_until

FLAGS = """--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking
    --disable-component-update --disable-sync --disable-dev-shm-usage --no-proxy-server
    --hide-scrollbars""".split()

# From the picture alone: along each axis, the framed plot is the commonest of the longest
# stretches of ink. Some are longer by a tick.
_FIND_PLOT = """
    const map = document.getElementById("map");
    const { width, height, data } = map.getContext("2d").getImageData(0, 0, map.width, map.height);
    const inked = (pixel) => data[4 * pixel] + data[4 * pixel + 1] + data[4 * pixel + 2] < 760;
    const commonest = (lines, length, pixelAt, offset) => {
      const counts = {};
      for (let line = 0; line < lines; ++line) {
        for (let i = 0, start = 0; i < length; ++i) {
          if (inked(pixelAt(line, i))) continue;
          if (i - start > 60) counts[[start + 1, i - 1]] = (counts[[start + 1, i - 1]] ?? 0) + 1;
          start = i + 1;
        }
      }
      const span = (ends) => ends.split(",").reduce((first, last) => last - first);
      const longest = Math.max(...Object.keys(counts).map(span));
      const [[ends]] = Object.entries(counts)
        .filter(([ends]) => span(ends) > longest - 15)
        .sort((a, b) => b[1] - a[1] || span(a[0]) - span(b[0]));
      return ends.split(",").map((end) => offset + Number(end));
    };
    const { x, y } = map.getBoundingClientRect();
    return [
      commonest(height, width, (row, i) => row * width + i, x),
      commonest(width, height, (column, i) => i * width + column, y),
    ];
"""


class Reading(NamedTuple):
    """What the page says of the cell under the pointer, and the colour that it has there."""

    value: float
    cell: int
    text: str
    colour: list[int]


def number(text: str) -> float:
    return float(text.replace("never", "inf").replace("−", "-").replace(",", ""))


def program(name: str) -> str:
    path = shutil.which(name)
    assert path, f"{name} is not on PATH. scripts/test installs it."
    return path


class Browser:
    def __init__(self, downloads: Path, width: int = 1440, height: int = 940) -> None:
        options = webdriver.ChromeOptions()
        options.binary_location = program("chromium")
        for flag in FLAGS + (["--no-sandbox"] if os.geteuid() == 0 else []):
            options.add_argument(flag)
        options.add_experimental_option("prefs", {"download.default_directory": str(downloads)})
        options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
        self.downloads = downloads
        self.driver = webdriver.Chrome(service=Service(program("chromedriver")), options=options)
        self.driver.set_script_timeout(TIMEOUT_S)
        self.resize(width, height)

    def resize(self, width: int = 1440, height: int = 940) -> None:
        screen = {"width": width, "height": height, "deviceScaleFactor": 1, "mobile": False}
        self.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", screen)

    def __enter__(self) -> "Browser":
        return self

    def __exit__(self, *_: object) -> None:
        self.driver.quit()

    def open(self, link: str) -> None:
        self.driver.get("about:blank")
        self.driver.get(link)
        self.settle()

    # ---- Looking ----

    def script(self, body: str, *arguments: Any) -> Any:
        return self.driver.execute_script(body, *arguments)

    def text(self, id: str) -> str:
        return self.script("return document.getElementById(arguments[0]).textContent", id)

    def rows(self, id: str) -> list[list[str]]:
        return self.script(
            """const rows = document.getElementById(arguments[0]).querySelectorAll("tbody tr");
            return [...rows].map((row) => [...row.cells].map((cell) => cell.textContent.trim()))""",
            id,
        )

    @property
    def caption(self) -> str:
        return self.script("return document.getElementById('map').ariaLabel") or ""

    def wait_for_text(self, id: str, text: str) -> None:
        wait_until(lambda: text in self.text(id), f"'{text}' in #{id}")

    def wait_for_caption(self, text: str) -> None:
        wait_until(lambda: text in self.caption, f"'{text}' in the map's caption")

    def settle(self) -> None:
        """Returns once the map shows what has been chosen."""
        ready = "return document.getElementById('map').ariaBusy === 'false'"
        wait_until(lambda: self.script(ready), "the map to be drawn")

    def plot(self) -> Any:
        """Its left and right, and its top and bottom."""
        return self.script(_FIND_PLOT)

    def words_in_picture(self) -> list[str]:
        """Each text that *Save PNG* writes within the picture."""
        return self.script(
            """const pen = CanvasRenderingContext2D.prototype, write = pen.fillText, words = [];
            pen.fillText = function (text) {
              if (this.getTransform().f < this.canvas.height) words.push(text);
            };
            document.getElementById("save").click();
            pen.fillText = write;
            return words"""
        )

    def errors(self) -> list[str]:
        """Since the last call. Requests that failed are not errors of the page."""
        entries = self.driver.get_log("browser")
        return [entry["message"] for entry in entries if entry["source"] != "network"]

    # ---- Acting. Places on the map are shares of the plot, from its bottom left. ----

    def press(self, selector: str) -> None:
        self.driver.find_element(By.CSS_SELECTOR, selector).click()
        self.settle()

    def saved(self, selector: str, name: str) -> bytes:
        """Presses a button, and returns the file that it saves."""
        self.press(selector)
        wait_until((self.downloads / name).exists, f"{name} to be saved")
        return (self.downloads / name).read_bytes()

    def select(self, id: str, value: Any) -> None:
        Select(self.driver.find_element(By.ID, id)).select_by_value(str(value))
        self.settle()

    def enter(self, id: str, value: Any) -> None:
        self.script(
            """const input = document.getElementById(arguments[0]);
            input.value = arguments[1];
            for (const kind of ["input", "change"]) input.dispatchEvent(new Event(kind));""",
            id,
            value,
        )
        self.settle()

    def pixel_at(self, x: float, y: float) -> dict[str, int]:
        (left, right), (top, bottom) = self.plot()
        return {"x": int(left + x * (right - left)), "y": int(bottom + y * (top - bottom))}

    def mouse(self, kind: str, x: float, y: float, **details: Any) -> None:
        place = self.pixel_at(x, y)
        self.driver.execute_cdp_cmd("Input.dispatchMouseEvent", {"type": kind, **place, **details})

    def drag(self, start: tuple[float, float], end: tuple[float, float]) -> None:
        self.mouse("mousePressed", *start, button="left", clickCount=1)
        self.mouse("mouseMoved", *end, button="left")
        self.mouse("mouseReleased", *end, button="left", clickCount=1)
        self.settle()

    def click(self, x: float, y: float) -> None:
        self.drag((x, y), (x, y))

    def point_at(self, x: float, y: float) -> Optional[Reading]:
        self.mouse("mouseMoved", x, y)
        shown = self.script(
            """const [map, readout] = ["map", "readout"].map((id) => document.getElementById(id));
            const [x, y] = [readout.style.left, readout.style.top].map(parseFloat);
            if (readout.hidden) return null;
            return [readout.textContent, [...map.getContext("2d").getImageData(x, y, 1, 1).data]]"""
        )
        if not shown:
            return None
        text, colour = shown
        cell = int(re.findall(r"(?:cell|node) (\d+)", text)[0])
        word = text.split()[0]
        is_name = word.isidentifier() and word != "never"
        return Reading(math.nan if is_name else number(word), cell, text, colour[:3])
