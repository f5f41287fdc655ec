"""How fluid the live page is on a large mesh, in headless Chromium without a GPU."""

import dataclasses
import time
from pathlib import Path
from typing import Any

import numpy as np

from harness import Figures, Study, Workload, note, percentile, run_benchmark
from harness.workload import WrongAnswer
from support.browser import Browser
from support.viewer import page_link

# Each script ends by passing a list of milliseconds to done().
_PRELUDE = """
    const [count, done] = arguments;
    const map = document.getElementById("map");
    const nextFrame = () => new Promise(requestAnimationFrame);
    const timed = async (act) => {
      const times = [];
      while (times.length < count) {
        const start = performance.now();
        if ((await act(times.length)) !== false) times.push(performance.now() - start);
      }
      done(times);
    };
"""
# From moving the slider to the first picture of the new map. Maps that the page remembers, and so
# does not ask for, are left out.
_STEP = """
    const slider = document.getElementById("step");
    timed(async () => {
      performance.clearResourceTimings();
      slider.value = (slider.valueAsNumber + 1) % (Number(slider.max) + 1);
      slider.dispatchEvent(new Event("input"));
      while (map.ariaBusy === "true") await new Promise((go) => setTimeout(go, 1));
      await nextFrame();
      const asked = ({ name }) => new URL(name).searchParams.get("steps") === slider.value;
      return performance.getEntriesByType("resource").some(asked);
    });
"""
# Between pictures, while the wheel turns in and out over a moving point.
_ZOOM = """
    const { x, y, width, height } = map.getBoundingClientRect();
    timed((i) => {
      const place = { clientX: x + width * (0.3 + (0.3 * i) / count), clientY: y + height / 2 };
      map.dispatchEvent(new WheelEvent("wheel", { ...place, deltaY: i < 0.7 * count ? -20 : 20 }));
      return nextFrame();
    });
"""
# Between pictures, while the page plays.
_PLAY = """
    document.getElementById("play").click();
    timed(nextFrame).then(() => document.getElementById("play").click());
"""


@dataclasses.dataclass(frozen=True)
class PageWorkload(Workload):
    unstructured: bool = False  # the same cells, as quadrilaterals in a mesh file
    runs_per_s: float = 1


def _write_quadrilaterals(file: Path, rows: int, columns: int) -> None:
    points = np.zeros((rows + 1, columns + 1, 3), "<f4")
    points[..., 1], points[..., 0] = np.indices(points.shape[:2])
    first = np.arange(points.size // 3, dtype="<i4").reshape(points.shape[:2])[:-1, :-1].ravel()
    around = np.array([0, 1, columns + 2, columns + 1], "<i4")
    arrays: dict[str, Any] = {
        'type="Float32" NumberOfComponents="3"': points,
        'type="Int32" Name="connectivity"': first[:, None] + around,
        'type="Int32" Name="offsets"': 4 * np.arange(1, first.size + 1, dtype="<i4"),
        'type="UInt8" Name="types"': np.full(first.size, 9, "u1"),
    }
    offsets = np.cumsum([0, *(8 + array.nbytes for array in arrays.values())])
    tags = [
        f'<DataArray {name} format="appended" offset="{at}"/>' for name, at in zip(arrays, offsets)
    ]
    with open(file, "wb") as out:
        out.write(
            '<VTKFile type="UnstructuredGrid" byte_order="LittleEndian" header_type="UInt64">'
            f'<UnstructuredGrid><Piece NumberOfPoints="{points.size // 3}" '
            f'NumberOfCells="{first.size}"><Points>{tags[0]}</Points><Cells>{"".join(tags[1:])}'
            '</Cells></Piece></UnstructuredGrid><AppendedData encoding="raw">_'.encode()
        )
        for array in arrays.values():
            out.write(array.nbytes.to_bytes(8, "little") + array.tobytes())
        out.write(b"</AppendedData></VTKFile>")


def _time(page: Browser, name: str, script: str, count: int) -> Figures:
    times = page.driver.execute_async_script(_PRELUDE + script, count)
    figures = {f"{name}_p{p}_ms": percentile(times, p) for p in (50, 99)}
    note(str(figures))
    return figures


def _check(page: Browser, study: Study) -> None:
    page.wait_for_caption(f"epoch {study.api.status()['epoch']}")
    page.enter("step", 0)
    for x in np.linspace(0.1, 0.9, 9):
        reading = page.point_at(x, 0.5)
        if not reading:
            raise WrongAnswer("the page shows no cell in the middle of the map")
        served = study.api.maps(statistics="p95", steps=0, cells=reading.cell)[1].item()
        if not np.isclose(reading.value, served, rtol=1e-4):
            raise WrongAnswer(f"the page shows {reading}, but the API gives {served}")


def measure(workload: PageWorkload) -> Figures:
    rows, columns = workload.ensemble.shape
    mesh: Figures = {"file": "mesh.vtu"} if workload.unstructured else {"shape": [columns, rows]}
    study = Study(workload, {"mesh": mesh})
    if workload.unstructured:
        _write_quadrilaterals(study.home / "mesh.vtu", rows, columns)
    with study, Browser(study.home) as page:
        study.play(range(8))
        link = page_link(study.cluster)
        began = time.monotonic()
        page.open(f"{link}#cell={workload.cells // 2}")
        figures = {"first_map_s": time.monotonic() - began}
        hosts = study.start_runs(rate=workload.runs_per_s)
        figures |= _time(page, "step", _STEP, 30)
        figures |= _time(page, "playing_picture", _PLAY, 300)
        figures |= _time(page, "zooming_picture", _ZOOM, 150)
        figures |= _time(page, "zoomed_step", _STEP, 30)
        study.wait_for(hosts)
        _check(page, study)
        totals = study.rank_totals()
        figures["replayed_share_of_reads"] = totals["reads_replayed"] / totals["reads"]
        return figures | study.check()


if __name__ == "__main__":
    run_benchmark(
        measure,
        PageWorkload(runs=100, cells=8_000_000, steps=4, ranks=4, concurrency=4, family="spillway"),
    )
