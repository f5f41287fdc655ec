"""A small study in a folder of its own, run by the built programs."""
import json
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import netCDF4
import numpy as np

from support.cluster import BUILD
from reported.trigger import TRIGGER

QUORRA = str(BUILD / "bin" / "quorra")
SERVER = '[server]\nranks = 1\ncoordinators = 1\nthreads = 1\nstaging_memory = "128 MB"\n'


class Study:
    def __init__(self, home):
        self.home, self.said = Path(home), ""
        (self.home / "made").mkdir(parents=True, exist_ok=True)
        self.environment = os.environ | {
            "PATH": f"{BUILD / 'bin'}:{os.environ['PATH']}",
            "PYTHONPATH": str(BUILD / "python"),
            "PYTHONDONTWRITEBYTECODE": "1",
            "QUORRA_PYTHON": sys.executable,
        }

    def made(self, name):
        """Where to make a file that the solver will leave."""
        return self.home / "made" / name

    def quorra(self, *words):
        done = subprocess.run(
            [QUORRA, *words],
            cwd=self.home,
            env=self.environment,
            timeout=100,
            text=True,
            errors="replace",
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        self.said = done.stdout
        return done.returncode

    def call(self, *words):
        return self.quorra(*words, "--dir", "study")

    def describe(self, text, command, count=1, runs=""):
        (self.home / "study.toml").write_text(
            f'name = "case"\npercentiles = [50]\n{text}\n{SERVER}\n[runs]\ncount = {count}\n'
            f"concurrency = 2\nmax_attempts = 1\ncommand = {json.dumps(command)}\n{runs}\n"
        )

    def run(self, text, command, count=1, runs=""):
        """Whether the study finished with all its runs counted."""
        self.close()
        self.describe(text, command, count, runs)
        code = self.call("run", "study.toml")
        for log in sorted(self.home.glob("study/runs/*/*/solver.log"))[:1]:
            self.said += log.read_text(errors="replace")
        return code == 0

    def feed(self, text, files, *fields, options=()):
        """One run, whose solver leaves those files."""
        sources = [word for field in fields for word in ("--field", field)]
        return self.run(
            text, ["quorra", "feed", *sources, *options, "--", "cp", *map(str, files), "."]
        )

    def read(self, name):
        with netCDF4.Dataset(self.home / "study" / "maps.nc") as maps:
            return np.array(maps[name][:])

    def close(self):
        if (self.home / "study").exists():
            self.call("down")
            shutil.rmtree(self.home / "study")


def write_netcdf(path, variables, **attributes):
    """`variables` gives each name its dimensions, values and attributes."""
    with netCDF4.Dataset(path, "w") as file:
        file.setncatts(attributes)
        for name, (dimensions, values, own) in variables.items():
            values, own = np.asarray(values), dict(own)
            for dimension, size in zip(dimensions.split(), values.shape):
                if dimension not in file.dimensions:
                    file.createDimension(dimension, size)
            variable = file.createVariable(
                name, values.dtype, dimensions.split(), fill_value=own.pop("_FillValue", None)
            )
            variable.setncatts(own)
            variable.set_auto_maskandscale(False)
            variable[...] = values
    return path


def assert_right(study, counted, name, wanted):
    assert counted, f"an ordinary file was refused:\n{study.said[-600:]}"
    got = study.read(name)
    np.testing.assert_allclose(got, np.reshape(wanted, got.shape), rtol=1e-5, atol=1e-4)


def assert_right_or_refused(study, counted, name, wanted, refusal):
    """It is refused with the trigger, and right without."""
    if not TRIGGER:
        return assert_right(study, counted, name, wanted)
    assert not counted and refusal in study.said and "Traceback" not in study.said, study.said


def assert_not_mapped_in_feet(study, counted, name, feet):
    if counted:
        return assert_right(study, counted, name, np.multiply(feet, 0.3048))
    assert re.search(r"\b(ft|feet)\b", study.said.partition("error:")[2]), study.said


def triangles(columns, rows):
    """Two for each square of a grid, whose nodes are numbered with x fastest."""
    ids = np.arange((columns + 1) * (rows + 1)).reshape(rows + 1, columns + 1)
    squares = np.stack([ids[:-1, :-1], ids[:-1, 1:], ids[1:, 1:], ids[1:, :-1]], -1).reshape(-1, 4)
    return np.stack([squares[:, :3], squares[:, [0, 2, 3]]], 1).reshape(-1, 3).astype("i4")


def ugrid(x, y, faces, units=("m", "m")):
    """The variables of a mesh, for write_netcdf."""
    topology = {
        "cf_role": "mesh_topology",
        "topology_dimension": 2,
        "node_coordinates": "node_x node_y",
        "face_node_connectivity": "face_nodes",
    }
    return {
        "mesh": ("", np.int32(0), topology),
        "node_x": ("node", np.ravel(x), {"units": units[0]}),
        "node_y": ("node", np.ravel(y), {"units": units[1]}),
        "face_nodes": ("face corner", faces, {"start_index": 0}),
    }


XDMF_MESH = (
    '<Topology TopologyType="Triangle" NumberOfElements="2">'
    '<DataItem Dimensions="2 3" NumberType="Int">0 1 2 0 2 3</DataItem></Topology>'
    '<Geometry GeometryType="XY"><DataItem Dimensions="4 2">0 0 1 0 1 1 0 1</DataItem></Geometry>'
)


def xdmf_array(name, item):
    return f'<Attribute Name="{name}" Center="Cell">{item}</Attribute>'


def in_hdf5(where):
    return f'<DataItem Dimensions="2" Precision="8" Format="HDF">{where}</DataItem>'


def xdmf_series(steps, before=""):
    """`steps` are the attributes of each."""
    grids = "".join(
        f'<Grid><Time Value="{60 * at}"/>{XDMF_MESH}{one}</Grid>' for at, one in enumerate(steps)
    )
    return (
        f'<Xdmf Version="3.0"><Domain>{before}'
        f'<Grid GridType="Collection" CollectionType="Temporal">{grids}</Grid></Domain></Xdmf>'
    )


def pixel_at(file, x, y):
    """As GDAL reads it, at any longitude that means the same. NaN outside the raster."""
    from osgeo import gdal

    raster = gdal.Open(str(file))
    west, width, _, north, _, height = raster.GetGeoTransform()
    values = raster.GetRasterBand(1).ReadAsArray()
    row, column = int((y - north) / height), int((x - west) % 360 / width)
    return values[row, column] if column < values.shape[1] else np.nan
