"""Meshes in the plane, and studies on them that have one run, whose values are then every map."""

from typing import Any, NamedTuple

import meshio
import numpy as np
from osgeo import ogr
from scipy.spatial import Delaunay

import quorra
from support.cluster import Cluster, MakeCluster

CORNER = np.array([452_000.0, 206_000.0])


class FlatMesh(NamedTuple):
    points: Any
    cells: list[list[int]]

    def polygon(self, cell: int) -> Any:
        ring = self.points[[*self.cells[cell], self.cells[cell][0]]].tolist()
        return ogr.CreateGeometryFromJson(f'{{"type": "Polygon", "coordinates": [{ring}]}}')

    def for_meshio(self) -> meshio.Mesh:
        blocks = [("polygon", [cell]) for cell in self.cells]
        return meshio.Mesh(np.c_[self.points, np.zeros(len(self.points))], blocks)


def triangles_round_an_island(seed: int = 0) -> FlatMesh:
    """Within 100 by 60 m. Half of them are clockwise."""
    points = np.random.default_rng(seed).uniform(0, [100, 60], (400, 2))
    cells = Delaunay(points).simplices
    cells = cells[np.hypot(*(points[cells].mean(1) - [50, 30]).T) > 12]
    cells[::2] = cells[::2, ::-1]
    return FlatMesh(points + CORNER, cells.tolist())


def patchwork() -> FlatMesh:
    """Squares of two sizes, and concave cells. No two share a point, and some nodes hang."""
    unit = np.array([(0, 0), (1, 0), (1, 1), (0, 1)])
    bent = np.array([(2, 0), (2, 1), (1, 1), (1, 2), (0, 2), (0, 0)])
    kinds = [[2 * unit], [unit + at for at in unit], [bent, unit + 1]]
    choices = np.random.default_rng(0).integers(3, size=(10, 6))
    rings = [5 * (one + 2 * np.array(at)) for at, k in np.ndenumerate(choices) for one in kinds[k]]
    ends = np.cumsum([len(one) for one in rings])
    cells = [[*range(end - len(one), end)] for one, end in zip(rings, ends)]
    return FlatMesh(np.concatenate(rings) + CORNER, cells)


def study_of_one_run(
    make_cluster: MakeCluster, mesh: FlatMesh | dict, at: str, steps: Any, **more: Any
) -> Cluster:
    """`mesh` may be a grid's keys. `at` is "cells" or "nodes"."""
    keys = mesh if isinstance(mesh, dict) else {"file": "mesh.vtu", "crs": "EPSG:27700"}
    study = {"mesh": keys, "steps": len(steps), "time": {"step": 60}, "runs": {"count": 1}}
    cluster = make_cluster(study | more)
    del cluster.study["cells"]
    cluster.revise({at: len(steps[0])})
    if not isinstance(mesh, dict):
        mesh.for_meshio().write(cluster.home / "mesh.vtu")
    with quorra.attach(np.arange(len(steps[0])), dir=cluster.up().dir, run=0) as run:
        for step, values in enumerate(steps):
            run.send("depth", step, values)
    return cluster
