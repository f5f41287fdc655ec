"""Later questions about a kept peak, beside the lines of xarray that each replaces.

The two take turns, on a running study. The flood is that of hazard.py.
"""

import time
import warnings
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Callable

import numpy as np
import pandas
from osgeo import ogr

import quorra
from harness import Figures, Study, note, run_benchmark
from harness.workload import WrongAnswer
from hazard import _COLUMNS, Flood, _play

_PERCENTILES = np.array([1, 5, 50, 95, 99])
_CURVE = [0, 0.1, 0.3, 0.6, 1], [0, 0.2, 0.5, 0.7, 0.8]
_DAMAGE = f"value * interp(depth, {_CURVE[0]}, {_CURVE[1]})"


@dataclass(frozen=True)
class Questions(Flood):
    buildings: int = 50_000
    turns: int = 3
    only: str = ""  # one question's name
    with_xarray: bool = True


def _write_buildings(file: Path, work: Questions) -> None:
    """Each is a square in the middle of one cell, which is all that the lines of xarray can do."""
    random = np.random.default_rng(work.seed)
    dataset = ogr.GetDriverByName("GPKG").CreateDataSource(str(file))
    layer = dataset.CreateLayer("buildings")
    layer.CreateField(ogr.FieldDefn("value", ogr.OFTReal))
    layer.StartTransaction()
    for cell in random.integers(work.cells, size=work.buildings).tolist():
        middle = f"POINT ({cell % _COLUMNS + 0.5} {cell // _COLUMNS + 0.5})"
        feature = ogr.Feature(layer.GetLayerDefn())
        feature["value"] = random.uniform(1, 9)
        feature.SetGeometry(ogr.CreateGeometryFromWkt(middle).Buffer(0.3, 1))
        layer.CreateFeature(feature)
    layer.CommitTransaction()


def _percentiles(values: Any) -> Any:
    return np.percentile(values, _PERCENTILES, axis=0, method="inverted_cdf")


def _questions(study: Study, work: Questions) -> dict[str, list[Callable[[], Any]]]:
    """Each as Quorra answers it, and as xarray does. Both give the percentiles."""
    directory, layer, table = study.cluster.dir, study.home / "b.gpkg", study.home / "losses.csv"
    value = np.random.default_rng(work.seed).uniform(1, 9, work.cells)
    _write_buildings(layer, work)

    def kept() -> Any:
        return quorra.open(directory).depth_values[:, 0]

    def asked(name: str, **question: Any) -> Any:
        return quorra.ask(directory, **question)[name].values.squeeze()

    def table_by_quorra() -> Any:
        study.cluster.quorra("export", table, "--at", layer, "--expression", f"loss={_DAMAGE}")
        return pandas.read_csv(table, usecols=[f"p{one}" for one in _PERCENTILES]).values.T

    def table_by_xarray() -> Any:
        dataset = ogr.Open(str(layer))
        rows = [(*one.geometry().Centroid().GetPoint_2D(), one["value"]) for one in dataset[0]]
        x, y, values = np.transpose(rows)
        depths = kept().isel(cell=x.astype(int) + _COLUMNS * y.astype(int))
        losses = _percentiles(values * np.interp(depths, *_CURVE))
        pandas.DataFrame(losses.T).to_csv(table)
        return losses

    def wide() -> Any:
        maps = quorra.open(directory)
        return _percentiles(maps.depth_values[maps.parameter_width > 100, 0])

    def losses() -> Any:
        depths = kept()
        return [
            value @ np.interp(one, *_CURVE)
            for part in np.array_split(np.arange(work.runs), 20)
            for one in depths[part].values
        ]

    data = {"value": value}
    return {
        "condition": [lambda: asked("depth", where="width > 100"), wide],
        "expression": [
            lambda: asked("damage", data=data, expressions={"damage": _DAMAGE}),
            lambda: _percentiles(value * np.interp(kept(), *_CURVE)),
        ],
        "total": [
            lambda: asked("loss", data=data, totals={"loss": _DAMAGE}),
            lambda: _percentiles(losses()),
        ],
        "gauge": [
            lambda: asked("depth", gauges={"weir": (500.5, 0.5)}),
            lambda: _percentiles(kept().isel(cell=500)),
        ],
        "buildings": [table_by_quorra, table_by_xarray],
    }


def measure(work: Questions) -> Figures:
    warnings.simplefilter("ignore")
    error: Any = {"absolute_error": work.absolute_error} if work.absolute_error else {}
    changes = {
        "mesh": {"shape": [_COLUMNS, work.cells // _COLUMNS]},
        "fields": {"depth": {"keep_values": True, **error}},
        "parameters": {"width": {"distribution": "uniform", "min": 50, "max": 150}},
    }
    figures: Figures = {}
    with Study(work, changes, show_progress=False) as study:
        _play(study, work, range(work.runs))
        for name, ways in _questions(study, work).items():
            for _ in range(work.turns if work.only in ("", name) else 0):
                answers = []
                for way, answer in zip(["quorra", "xarray"][: 1 + work.with_xarray], ways):
                    began = time.monotonic()
                    answers.append(answer())
                    figures.setdefault(f"{name}_{way}_s", []).append(time.monotonic() - began)
                    note(f"{name}, by {way}: {time.monotonic() - began:.2f} s")
                if not np.allclose(answers[0], answers[-1], rtol=1e-9, atol=0):
                    raise WrongAnswer(f"the two answers to '{name}' differ")
    return figures


if __name__ == "__main__":
    run_benchmark(measure, Questions(runs=1000, cells=200_000, steps=1, ranks=2, concurrency=4))
