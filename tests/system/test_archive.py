"""A maps.nc is opened, exported and viewed without its study. A page needs no server."""

import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from urllib.error import HTTPError
from urllib.request import ProxyHandler, build_opener

import h5py
import numpy as np
import pytest
import xarray
from numpy.testing import assert_array_equal
from osgeo import gdal, ogr

import quorra
from support import hazard
from support.cluster import QUORRA, TIMEOUT_S, Cluster, MakeCluster
from support.flat_meshes import triangles_round_an_island
from support.given_values import csv, send_runs

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")  # the tests read `warning`

MESH = triangles_round_an_island()
RUNS, STEPS, CELLS, WITHDRAWN = 20, 3, len(MESH.cells), 4
_X = MESH.points[MESH.cells].mean(axis=1)[:, 0] - MESH.points[:, 0].min()
_DEPTH = np.random.default_rng(5).uniform(1, 2, (RUNS, STEPS, CELLS)) - _X / 40
LEVEL = np.where(_DEPTH > 0, _DEPTH + 50, -9999).astype("f4")
PEAK = np.delete(LEVEL.max(axis=1), WITHDRAWN, axis=0)
NAME = "</script><img src=x onerror=\"document.title='run'\"> & co"
EXPORTS: dict[str, list[str]] = {
    "peak.tif": ["--map", "peak_p95,peak_50.5_exceedance", "--resolution", "2"],
    "step.tif": ["--field", "depth", "--step", "1", "--percentile", "50", "--resolution", "2"],
    "gauges.csv": [],
    "runs.csv": ["--each-run"],
    "outline.gpkg": ["--map", "peak_p95", "--above", "50.5"],
    "mesh.nc": ["--gis"],
    "flood.xmf": [],
    "flood.html": [],
}


def quorra_alone(*arguments: Any, code: int = 0) -> str:
    command = [str(one) for one in (QUORRA, *arguments)]
    done = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
    assert done.returncode == code, done.stderr
    return done.stderr


def percentile(values: Any, which: float) -> Any:
    return np.percentile(values, which, axis=0, method="inverted_cdf")


@pytest.fixture(scope="module")
def archive(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    """Its study has been deleted. Beside it, `of_study` has the exports that the study gave."""
    folder, home = tmp_path_factory.mktemp("archive"), tmp_path_factory.mktemp("archived")
    study = {
        "cells": CELLS,
        "steps": STEPS,
        "thresholds": [50.5],
        "error": 2,
        "gauges": [3, 40],
        "time": {"step": 60},
        "mesh": {"file": "mesh.vtu", "crs": "EPSG:27700"},
        "design": {"table": "runs.csv"},
        "weights": {"withdrawn": [WITHDRAWN]},
        "fields": {
            "depth": {"missing": -9999, "units": NAME, "moments": True},
            "peak": {"derive": "peak", "from": "depth", "keep_values": True},
            "arrival": {"derive": "arrival_time", "from": "depth", "above": 50.5},
        },
        "runs": {"count": RUNS},
    }
    with Cluster(home, study) as cluster:
        MESH.for_meshio().write(home / "mesh.vtu")
        table = {"n": range(RUNS), "width": np.arange(RUNS) / 7, "mode": ["piping"] * RUNS}
        (home / "runs.csv").write_text(csv(table))
        send_runs(cluster.up(), np.where(LEVEL > 0, LEVEL, np.nan))
        (folder / "of_study").mkdir()
        for name, options in EXPORTS.items():
            cluster.quorra("export", folder / "of_study" / name, *options)
        cluster.quorra("export", folder / "which.nc", "--which-run")
        cluster.quorra("export")
        shutil.copy(cluster.dir / "maps.nc", folder)
    shutil.rmtree(home)
    yield folder / "maps.nc"


def contents_of(file: Path) -> Any:
    if file.suffix == ".tif":
        raster = gdal.Open(str(file))
        return raster.GetMetadata(), raster.GetProjection(), raster.ReadAsArray().tobytes()
    if file.suffix == ".gpkg":
        layers = ogr.Open(str(file))
        return [(one.items(), one.geometry().ExportToWkt()) for one in layers[0]]
    if file.suffix == ".nc":
        maps = xarray.load_dataset(file, decode_cf=False)
        return {
            name: repr(one.attrs) + repr(one.values.tolist())
            for name, one in maps.variables.items()
        }, maps.warning
    if file.suffix == ".xmf":
        arrays: dict[str, Any] = {}
        with h5py.File(file.with_suffix(".h5")) as saved:
            saved.visititems(arrays.__setitem__)
            datasets = {name: one for name, one in arrays.items() if isinstance(one, h5py.Dataset)}
            assert len(datasets) > 20
            return [(one.dtype, repr(np.asarray(one[()]).tolist())) for one in datasets.values()]
    return file.read_bytes()


@pytest.mark.parametrize("name", [name for name in EXPORTS if not name.endswith(".html")])
def test_an_archive_gives_the_same_exports_as_its_study(archive: Path, name: str) -> None:
    said = quorra_alone("export", "--from", archive, archive.parent / name, *EXPORTS[name])
    assert ("still include the withdrawn runs (4)" in said) != ("--map" in EXPORTS[name])
    assert contents_of(archive.parent / name) == contents_of(archive.parent / "of_study" / name)


def test_an_archive_of_one_step_keeps_that_steps_number(make_cluster: MakeCluster) -> None:
    fields = {"depth": {}, "peak": {"derive": "peak", "from": "depth"}}
    study = {"cells": 4, "steps": 3, "gauges": [1], "mesh": {"shape": [2, 2]}, "fields": fields}
    cluster = make_cluster(study | {"runs": {"count": 1}})
    send_runs(cluster.up(), np.ones((1, 3, 4)))
    cluster.quorra("export", one_step := cluster.home / "step.nc", "--step", "2")
    for name, *options in ["a.csv"], ["b.csv", "--each-run"], ["c.gpkg", "--map=d*", "--above=0"]:
        cluster.quorra("export", right := cluster.home / f"right-{name}", *options, "--step", "2")
        quorra_alone("export", "--from", one_step, cluster.home / name, *options)
        assert contents_of(cluster.home / name) == contents_of(right)


def test_python_opens_it(archive: Path) -> None:
    maps = quorra.open(archive, percentiles=95)
    assert_array_equal(maps.peak, [percentile(PEAK, 95)])
    assert_array_equal(maps.withdrawn_run, [WITHDRAWN])
    with pytest.raises(quorra.QuorraError, match="has only the percentiles"):
        quorra.open(archive, percentiles=42)
    mesh = xarray.load_dataset(archive, group="quorra-archive")
    assert_array_equal(mesh.mesh_points.values.reshape(-1, 3)[:, :2], MESH.points)
    assert_array_equal(mesh.mesh_connectivity.values.reshape(-1, 3), MESH.cells)


@pytest.mark.parametrize(
    "arguments, complaint",
    [
        (["a.html", "--percentile", "42"], "lacks arrival_p42"),
        (["a.html", "--field", "peak", "--exceed", "51"], "lacks peak_51_exceedance"),
        (["a.html", "--map", "peak_max_run"], "lacks peak_max_run"),
        (["a.html", "--where", "width > 1"], "needs the study itself"),
        (["a.nc"], "is such a file already"),
        (["maps.nc", "--gis"], "would replace the archive"),
    ],
)
def test_what_it_lacks_is_refused(archive: Path, arguments: list[str], complaint: str) -> None:
    file, *options = arguments
    assert complaint in quorra_alone(
        "export", "--from", archive, archive.parent / file, *options, code=2
    )
    assert not list(archive.parent.glob("a.*"))


def test_a_damaged_archive_is_refused(archive: Path, tmp_path: Path) -> None:
    damaged = bytearray(archive.read_bytes())
    damaged[len(damaged) // 2] ^= 1
    (file := tmp_path / "maps.nc").write_bytes(damaged)
    assert "is damaged" in quorra_alone("export", "--from", file, tmp_path / "a.html", code=2)
    assert "is damaged" in quorra_alone("view", file, code=2)
    assert "there is no file" in quorra_alone("view", tmp_path / "absent.nc", code=2)
    with pytest.raises(quorra.QuorraError, match="is damaged"):
        quorra.open(file)


def assert_shows(page: Any, right: Any, xs: Any = (0.1, 0.3, 0.9)) -> None:
    for x in xs:
        reading = page.point_at(x, 0.52)
        if right[reading.cell] == -9999:
            assert reading.text.startswith("dry\n")
        else:
            assert reading.value == pytest.approx(right[reading.cell], rel=1e-4, abs=1e-6)


def assert_is_the_studys_page(page: Any) -> None:
    page.select("chosen", "peak_p95")
    assert f"{RUNS - 1} runs" in page.caption and "withdrawn runs (4)" in page.text("warning")
    assert percentile(PEAK, 95).min() == -9999
    assert_shows(page, percentile(PEAK, 95))
    page.select("chosen", "peak_50.5_exceedance")
    assert_shows(page, 100 * (PEAK > 50.5).mean(axis=0))
    page.select("chosen", "depth_max")
    page.enter("step", 2)
    assert f"{RUNS} runs" in page.caption and "t = 120 s" in page.caption
    assert_shows(page, LEVEL[:, 2].max(axis=0))
    assert NAME in page.point_at(0.1, 0.52).text
    page.select("chosen", "arrival_p50")
    assert page.point_at(0.9, 0.52).text.startswith("never")
    assert page.script("return document.images.length") == 0


def test_a_page_needs_no_other_file(archive: Path, page: Any) -> None:
    file = archive.parent / "of_study/flood.html"
    assert "onerror" not in file.read_text()
    page.open(file.as_uri())
    assert_is_the_studys_page(page)
    fetched = page.script("return performance.getEntriesByType('resource').map((one) => one.name)")
    assert all(name.startswith("data:") for name in fetched)

    quorra_alone(
        "export", "--from", archive.parent / "which.nc", file := archive.parent / "runs.html"
    )
    page.open(file.as_uri() + "#peak_max_run")
    reading = page.point_at(0.1, 0.52)
    runs = np.delete(np.arange(RUNS), WITHDRAWN)
    assert reading.text.startswith(f"run {runs[PEAK[:, reading.cell].argmax()]}\n")


def test_view_serves_it_to_whoever_has_the_link(archive: Path, page: Any) -> None:
    with subprocess.Popen([QUORRA, "view", archive], stdout=subprocess.PIPE, text=True) as viewer:
        try:
            assert viewer.stdout
            link = viewer.stdout.readline().split()[-1]
            page.open(link)
            assert_is_the_studys_page(page)
            for target, status in (link[:-2] + "x/", "401"), (link + "values/9999/0", "400"):
                with pytest.raises(HTTPError, match=status):
                    build_opener(ProxyHandler({})).open(target)
        finally:
            viewer.terminate()
    assert viewer.returncode == 0


def test_weights_and_windows_hold_in_an_archive(make_cluster: MakeCluster, page: Any) -> None:
    cluster = hazard.hazard_study(make_cluster)
    send_runs(cluster.up(), hazard.VALUES)
    part, home = cluster.home / "part.nc", cluster.home
    cluster.quorra("export", part, "--window", "2,1,25,18")
    options = "--window", "5,3,20,12", "--map", "depth_wetter_rp100_level", "--step", "1"
    cluster.quorra("export", home / "study.tif", *options)
    for name in "archive.tif", "archive.html":
        quorra_alone("export", "--from", part, home / name, *options)
    assert contents_of(home / "archive.tif") == contents_of(home / "study.tif")
    cluster.quorra("export", one_step := home / "step.nc", "--step", "1")
    quorra_alone("export", "--from", one_step, home / "again.tif", *options)
    assert contents_of(home / "again.tif") == contents_of(home / "study.tif")
    said = quorra_alone("export", "--from", one_step, home / "a.tif", "--step", "0", code=2)
    assert "has only step 1" in said
    page.open((home / "archive.html").as_uri())
    assert "weighted by wetter" in page.caption
    assert f"{np.count_nonzero(hazard.RATES['wetter'])} runs" in page.caption
    assert_shows(page, hazard.level(hazard.VALUES, hazard.RATES["wetter"], 100)[1])
