"""XDMF on an unstructured mesh, through meshio. journal/feed.md says why not through VTK."""

from __future__ import annotations

import functools
from typing import Any, Iterator

import numpy as np

from quorra.errors import BadInput
from quorra.feed.output import Output, Step, Wanted

SUFFIXES = (".xmf", ".xdmf")


def _centres(points: Any, blocks: list[Any], at_cells: bool) -> Any:
    return np.concatenate([points[one.data].mean(axis=1) for one in blocks]) if at_cells else points


class Xdmf(Output):
    def steps(self, wanted: Wanted) -> Iterator[Step]:
        for points, blocks, at_points, at_cells in self._meshes():
            found = {True: at_cells.get(wanted.name), False: at_points.get(wanted.name)}
            if found[True] is not None:
                found[True] = np.concatenate(found[True])
            places = [place for place, values in found.items() if values is not None]
            if not places:
                raise self.lacks(wanted, [*at_points, *at_cells])
            place = max(places, key=lambda one: len(found[one]) == wanted.cells)
            values = found[place]
            if len(values) != wanted.cells or (values.size > len(values)) != wanted.vector:
                raise self.misfit(wanted, values.shape)
            centres = functools.partial(_centres, points, blocks, place)
            yield Step(values if wanted.vector else values.ravel(), centres)

    def _meshes(self) -> Iterator[tuple[Any, ...]]:
        import meshio

        try:
            if b"Temporal" not in self.path.read_bytes():
                mesh = meshio.xdmf.read(self.path)
                yield mesh.points, mesh.cells, mesh.point_data, mesh.cell_data
                return
            with meshio.xdmf.TimeSeriesReader(self.path) as reader:
                shape = reader.read_points_cells()
                for step in range(reader.num_steps):
                    yield *shape, *reader.read_data(step)[1:]
        except (meshio.ReadError, KeyError) as error:
            raise BadInput(
                f"meshio cannot read {self.path}: {error!r}.\n  Name its HDF5 files instead."
            ) from None
