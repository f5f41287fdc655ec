"""Files that have only the cells that their run reaches."""

import itertools
import os
import subprocess
from pathlib import Path
from typing import Any, Callable, Iterator

import meshio
import numpy as np
import pytest
import xarray

import quorra
from support.cluster import TIMEOUT_S, Cluster, MakeCluster

NX, NY, STEPS = 12, 10, 2
STUDY = {
    "cells": NX * NY,
    "steps": STEPS,
    "mesh": {"shape": [NX, NY], "origin": [100, 50], "spacing": [2, 4]},
    "fields": {"depth": {"outside": -1, "keep_values": True}},
    "runs": {"count": 60},
}
GRID = np.arange(NX * NY).reshape(NY, NX)
WINDOW, SCATTERED = GRID[2:5, 6:10], np.array([77, 3, 119, 40, 41])
RUNS = itertools.count()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with Cluster(tmp_path_factory.mktemp("footprints"), STUDY) as one:
        yield one.up()


def x_of(ids: Any) -> Any:
    return 101.0 + 2 * (ids % NX)


def y_of(ids: Any) -> Any:
    return 52.0 + 4 * (ids // NX)


def depths(ids: Any) -> Any:
    return np.array([ids + 1000.0 * step for step in range(STEPS)])


def raster(ids: Any, shift: float = 0, name: str = "out.nc", turned: bool = False) -> str:
    places = {"x": x_of(ids[0]) + shift, "y": y_of(ids[:, 0])}
    file = xarray.Dataset({"depth": (("time", "y", "x"), depths(ids))}, places)
    (file.transpose("time", "x", "y") if turned else file).to_netcdf(name)
    return name


def listed(ids: Any, named: Any = None, form: Any = "NETCDF4") -> str:
    columns = {"id": ids if named is None else named, "x": x_of(ids), "y": y_of(ids)}
    arrays = {name: ("face", values) for name, values in columns.items()}
    file = xarray.Dataset({"depth": (("time", "face"), depths(ids))}, arrays)
    file.to_netcdf("out.nc", format=form)
    return "out.nc --ids=id"


def cut_short() -> str:
    options = listed(SCATTERED.astype("i4"), form="NETCDF3_CLASSIC")
    os.truncate("out.nc", os.path.getsize("out.nc") - 8)
    return options


def quads(name: str, ids: Any, step: int, **more: Any) -> None:
    centres = np.stack([x_of(ids), y_of(ids), 0 * ids], -1)
    corners = centres[:, None] + [[-1, -2, 0], [1, -2, 0], [1, 2, 0], [-1, 2, 0]]
    arrays = {"depth": depths(ids)[step], "id": ids} | more
    cells = [("quad", np.arange(4 * len(ids)).reshape(-1, 4))]
    data = {key: [values] for key, values in arrays.items()}
    meshio.Mesh(corners.reshape(-1, 3), cells, cell_data=data).write(name)


def meshes(suffix: str, *steps: Any, **more: Any) -> str:
    for step, ids in enumerate(steps):
        quads(f"out-{step}.{suffix}", ids, step, **more)
    return f"out-*.{suffix} --ids=id"


def empty(name: str, components: int = 1) -> str:
    kind = "Float64" if name in ("Points", "depth") else "Int64"
    words = f'type="{kind}" Name="{name}" NumberOfComponents="{components}" format="ascii"'
    return f"<DataArray {words}></DataArray>"


def pieces(*parts: Any) -> str:
    for step in range(STEPS):
        for rank, ids in enumerate(parts):
            if len(ids):
                quads(f"{step}-{rank}.vtu", ids, step)
            else:
                Path(f"{step}-{rank}.vtu").write_text(
                    '<VTKFile type="UnstructuredGrid"><UnstructuredGrid><Piece NumberOfPoints="0" '
                    f'NumberOfCells="0"><Points>{empty("Points", 3)}</Points><Cells>'
                    + "".join(map(empty, ["connectivity", "offsets", "types"]))
                    + f'</Cells><CellData>{empty("depth")}{empty("id")}</CellData>'
                    + "</Piece></UnstructuredGrid></VTKFile>"
                )
        Path(f"out-{step}.pvtu").write_text(
            '<VTKFile type="PUnstructuredGrid"><PUnstructuredGrid><PPoints>'
            '<PDataArray type="Float64" NumberOfComponents="3"/></PPoints><PCellData>'
            '<PDataArray type="Float64" Name="depth"/><PDataArray type="Int64" Name="id"/>'
            "</PCellData>"
            + "".join(f'<Piece Source="{step}-{rank}.vtu"/>' for rank in range(len(parts)))
            + "</PUnstructuredGrid></VTKFile>"
        )
    return "out-*.pvtu --ids=id"


def images() -> str:
    for step, values in enumerate(depths(WINDOW.ravel())):
        Path(f"out-{step}.vti").write_text(
            '<VTKFile type="ImageData"><ImageData WholeExtent="0 4 0 3 0 0" Origin="112 58 0" '
            'Spacing="2 4 1"><Piece Extent="0 4 0 3 0 0"><CellData><DataArray type="Float64" '
            f'Name="depth" format="ascii">{" ".join(map(str, values))}</DataArray></CellData>'
            "</Piece></ImageData></VTKFile>"
        )
    return "out-*.vti"


def feed(cluster: Cluster, options: str) -> tuple[int, Any]:
    run, words = next(RUNS), f"--field=depth={options}".split()
    environment = cluster.environment | {"QUORRA_RUN": str(run)}
    command = cluster.command("feed", "--own-files", *words)
    return run, subprocess.run(
        command, env=environment, text=True, capture_output=True, timeout=TIMEOUT_S
    )


SOUND: dict[str, tuple[Callable[[], str], Any]] = {
    "window": (lambda: raster(WINDOW), WINDOW),
    "from the north": (lambda: raster(WINDOW[::-1], turned=True), WINDOW),
    "in an expression": (lambda: raster(WINDOW) + ":=abs(depth)", WINDOW),
    "whole": (lambda: raster(GRID), GRID),
    "image": (images, WINDOW),
    "list": (lambda: listed(SCATTERED), SCATTERED),
    "one cell": (lambda: listed(SCATTERED[:1]), SCATTERED[:1]),
    "vtu": (lambda: meshes("vtu", SCATTERED, SCATTERED[::-1]), SCATTERED),
    "xdmf": (lambda: meshes("xdmf", SCATTERED, SCATTERED[::-1]), SCATTERED),
    "pvtu": (lambda: pieces(SCATTERED[:3], SCATTERED[2:]), SCATTERED),
}
HALO = {"vtkGhostType": np.array([0, 0, 0, 0, 1], "u1")}
MISTAKEN: dict[str, tuple[Callable[[], str], str]] = {
    "between cells": (lambda: raster(WINDOW, 1), "no window of the study's grid"),
    "over the edge": (lambda: raster(WINDOW, 8), "no window of the study's grid"),
    "coarser": (lambda: raster(GRID[::3, ::3]), "no window of the study's grid"),
    "no ids named": (lambda: listed(SCATTERED).split()[0], "needs 120 values"),
    "ids from 1": (lambda: listed(SCATTERED[:2], SCATTERED[:2] + 1), "mesh is not the study's"),
    "beyond": (lambda: listed(SCATTERED, SCATTERED + 1), "from 0 to 119"),
    "twice": (lambda: listed(SCATTERED[[0, 1, 0]]), "an id twice"),
    "empty": (lambda: listed(SCATTERED[:0]), "has no cells"),
    "cut short": (cut_short, "cut short"),
    "shrinks": (lambda: meshes("vtu", SCATTERED, SCATTERED[1:]), "A run has one footprint"),
    "idle rank": (lambda: pieces(SCATTERED, []), "0-1.vtu has no cells"),
    "one piece": (lambda: meshes("vtu", SCATTERED, SCATTERED, **HALO), "one rank's piece"),
}


@pytest.mark.parametrize("kind", SOUND)
def test_a_footprint_reaches_its_own_cells(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, kind: str
) -> None:
    monkeypatch.chdir(tmp_path)
    write, ids = SOUND[kind]
    options = write()
    assert "would send this run" in feed(cluster, f"{options} --preview")[1].stdout
    run, done = feed(cluster, options)
    assert done.returncode == 0, done.stderr
    expected = np.where(np.isin(GRID.ravel(), ids), depths(GRID.ravel()), -1)
    np.testing.assert_array_equal(quorra.open(cluster.dir).depth_values.sel(run=run), expected)


@pytest.mark.parametrize("kind", MISTAKEN)
def test_a_doubtful_footprint_is_refused(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, kind: str
) -> None:
    monkeypatch.chdir(tmp_path)
    write, words = MISTAKEN[kind]
    done = feed(cluster, write())[1]
    assert done.returncode == 2 and words in done.stderr, done.stderr


def test_a_window_may_have_longitudes_that_differ_by_360(
    make_cluster: MakeCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)
    mesh = {"shape": [NX, NY], "origin": [100, 50], "spacing": [2, 4], "units": "degrees"}
    cluster = make_cluster(STUDY | {"mesh": mesh}).up()
    run, done = feed(cluster, raster(WINDOW, -360))
    assert done.returncode == 0, done.stderr
    values = quorra.open(cluster.dir).depth_values.sel(run=run)
    np.testing.assert_array_equal(values[:, WINDOW.ravel()], depths(WINDOW.ravel()))
