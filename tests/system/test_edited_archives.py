"""Anyone can seal an archive. Whatever it then says, it is read or refused, and crashes nothing.

This is the archives' fuzzer. EDITS=all tries every edit, and not only a sample."""

import ctypes
import json
import os
import random
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
import pandas
import pytest
import xarray

from support.cluster import QUORRA, TIMEOUT_S, Cluster
from support.flat_meshes import triangles_round_an_island
from support.given_values import ONE_RANK, csv, send_runs

RUNS, MESH = 4, triangles_round_an_island()
EXPORTS = [
    ["a.csv"],
    ["a.csv", "--each-run"],
    ["a.csv", "--field", "extent"],
    ["a.html"],
    ["a.xmf", "--field", "depth"],
    ["a.nc", "--gis", "--field", "depth"],
    ["a.tif", "--field", "depth", "--resolution", "5", "--step", "1"],
    ["a.gpkg", "--map", "depth_low_today_p50", "--above", "0.5"],
]
GRID = {"shape": [len(MESH.cells), 1], "spacing": [5, 5]}
Edit = Callable[[Any, Any], object]


@pytest.fixture(scope="module", params=[{"file": "mesh.vtu"}, GRID], ids=["mesh", "grid"])
def archive(tmp_path_factory: pytest.TempPathFactory, request: pytest.FixtureRequest) -> Path:
    depth = {"keep_values": True, "compare_with": "low", "sampling_error": True, "gauges": [3]}
    study = ONE_RANK | {
        "cells": len(MESH.cells),
        "steps": 2,
        "time": {"times": [0, 7]},
        "mesh": request.param,
        "percentiles": [50],
        "thresholds": [0.5],
        "return_periods": [10],
        "scenarios": {"low": {"levee": 0}, "high": {"levee": 2}},
        "design": {"table": "runs.csv"},
        "weights": {"columns": ["today", "wetter"], "withdrawn": [3]},
        "fields": {"depth": depth, "extent": {"total": "depth > 0.5"}},
        "runs": {"count": RUNS},
    }
    with Cluster(home := tmp_path_factory.mktemp("study"), study) as cluster:
        MESH.for_meshio().write(home / "mesh.vtu")
        table = {"mode": ["a", "b"], "today": [0.1, 0.2], "wetter": [0.2, 0.2]}
        (home / "runs.csv").write_text(csv(table))
        send_runs(cluster.up(), np.random.default_rng(1).random((RUNS, 2, len(MESH.cells))))
        cluster.quorra("export", home / "archive.nc")
    return home / "archive.nc"


def description_in(file: Any) -> Any:
    return json.loads(file["quorra-archive/description"][:].data.tobytes())


def edited(archive: Path, copy: Path, edit: Edit) -> Path:
    """`edit` gets the file and its description. The seal is that of file_seal.cpp."""
    copy.write_bytes(archive.read_bytes()[:-16])
    with netCDF4.Dataset(copy, "a") as file:
        edit(file, description := description_in(file))
        text, group = np.frombuffer(json.dumps(description).encode(), "S1"), file["quorra-archive"]
        group.renameVariable("description", "former")
        group.createDimension("edited_size", text.size)
        group.createVariable("description", "S1", ("edited_size",))[:] = text
    checksum = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
    checksum.restype = ctypes.c_uint64
    checksum.argtypes = ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64
    data, seal = copy.read_bytes(), 0
    for start in range(0, len(data), 1 << 20):
        seal = checksum(block := data[start : start + (1 << 20)], len(block), seal)
    copy.write_bytes(data + b"%016x" % seal)
    return copy


def export(archive: Path, words: list[str]) -> tuple[int, str]:
    (archive.parent / words[0]).unlink(missing_ok=True)
    command = [str(QUORRA), "export", "--from", archive.name, *words]
    done = subprocess.run(
        command, cwd=archive.parent, capture_output=True, errors="replace", timeout=TIMEOUT_S
    )
    return done.returncode, done.stderr


def changes(member: Any, path: tuple[Any, ...] = ()) -> Iterator[tuple[tuple[Any, ...], Any]]:
    """Where in a description, and what to put there. A list stands for its first and last."""
    if isinstance(member, dict):
        for key, inner in member.items():
            yield from changes(inner, (*path, key))
        yield from [(path, None)] if path else []
    elif isinstance(member, list):
        for index in {0, len(member) - 1} if member else ():
            yield from changes(member[index], (*path, index))
        for other in [[], member[:-1], member * 2] if member else [[0], [999], ["=1+1"]]:
            yield path, other
    else:
        others: Any = {
            bool: [not member],
            str: ["", "=1+1"],
            int: [0, 1, 3, 999, -1],
            float: [0, -1e300],
        }
        yield from ((path, other) for other in others.get(type(member), [1]) if other != member)


def test_no_edit_of_the_description_crashes_an_export(archive: Path, tmp_path: Path) -> None:
    with netCDF4.Dataset(archive) as file:
        every = list(changes(description_in(file)))
    unedited = edited(archive, tmp_path / "sent.nc", lambda *_: None)
    assert [export(unedited, words)[0] for words in EXPORTS] == [0] * len(EXPORTS)
    is_whole, draw, faults = os.environ.get("EDITS") == "all", random.Random(1), []
    for (*parents, last), value in every if is_whole else draw.sample(every, 60):

        def edit(_: Any, member: Any) -> None:
            for key in parents:
                member = member[key]
            member[last] = value

        sent = edited(archive, tmp_path / "sent.nc", edit)
        for words in EXPORTS if is_whole else draw.sample(EXPORTS, 2):
            code, said = export(sent, words)
            table = sent.with_name(words[0]).read_text() if (code, words[0]) == (0, "a.csv") else ""
            if code not in (0, 2, 3) or ",=1" in table or "\n=1" in table:
                faults.append(f"{parents} {last} = {value!r:.30}, {words}: {code} {said[-150:]}")
            if code == 2 and "cannot be read" in said:
                break
    assert not faults, "\n".join(faults)


def long_parameter(file: Any, _: Any) -> None:
    file.createDimension("many", 100_000)
    file.createVariable("parameter_z", "f8", ("many",))[:] = 1


def wider_values(file: Any, _: Any) -> None:
    file.renameVariable("depth_max", "former")
    file.createVariable("depth_max", "f8", file["former"].dimensions)


def absent_node(file: Any, description: Any) -> None:
    if "mesh_connectivity" in file["quorra-archive"].variables:
        file["quorra-archive/mesh_connectivity"][5] = 1 << 30
    else:
        description["places"][0]["mesh"]["shape"][0] += 1


def formula(_: Any, description: Any) -> None:
    description["weights"]["sets"][0] = "=1+1"


@pytest.mark.parametrize("edit", [long_parameter, wider_values, absent_node, formula])
def test_an_impossible_archive_is_refused(archive: Path, tmp_path: Path, edit: Edit) -> None:
    code, said = export(edited(archive, tmp_path / "sent.nc", edit), ["a.html"])
    assert code == 2 and ("cannot be read" in said or "wrong type or shape" in said), said


@pytest.mark.parametrize("options", [[], ["--each-run"]])
def test_an_archive_has_the_table_of_a_total(archive: Path, options: list[str]) -> None:
    assert export(archive, ["totals.csv", "--field", "extent", *options])[0] == 0
    table = pandas.read_csv(archive.with_name("totals.csv"), float_precision="round_trip")
    with xarray.open_dataset(archive) as maps:
        for row in table.itertuples():
            if options:
                right = maps.extent_values.sel(run=row.run)
            else:
                right = maps.extent.sel(scenario=row.scenario, weights=row.weights, percentile=50)
            np.testing.assert_array_equal(row.value if options else row.p50, right[row.step])
    assert len(table) == 8
