"""XDMF on an unstructured mesh. journal/feed.md says why neither VTK nor meshio reads it."""

from __future__ import annotations

import ast
import contextlib
import functools
import re
from collections import ChainMap
from pathlib import Path
from typing import Any, Callable, Iterator
from xml.etree import ElementTree
from xml.etree.ElementTree import Element

import numpy as np

from quorra._arrays import holds
from quorra.errors import BadInput
from quorra.feed.decoding import Variable, group_attributes_of_hdf5
from quorra.feed.hdf5_storage import steps_written
from quorra.feed.meshes import Block, Mesh, Sought, mesh_of
from quorra.feed.output import Output, Part, Step, Wanted, When, from_here
from quorra.feed.quantities import are_unlike, units_of
from quorra.feed.vtk_xml import with_plain_numbers

SUFFIXES = (".xmf", ".xdmf")
_KINDS = {"Float": "f", "Int": "i", "UInt": "u", "Char": "i", "UChar": "u"}
_BYTE_ORDERS = {"Native": "=", "Big": ">", "Little": "<"}
_INCLUDED_MESH = re.compile(r"xpointer\(/(?:Xdmf)?(.*)/(?:\*|Geometry)[^/]*\)")
_CORNERS = {
    "triangle": 3,
    "quadrilateral": 4,
    "tetrahedron": 4,
    "pyramid": 5,
    "wedge": 6,
    "hexahedron": 8,
}
_SOLIDS = "tet", "pyramid", "wedge", "hex"


def _keeping_infinities(function: Callable[..., Any]) -> Callable[..., Any]:
    """np.ma masks a result that is not finite, so a run that has diverged would seem dry."""

    def keeping(*operands: Any) -> Any:
        diverged = sum(np.isinf(np.ma.filled(one, 0)) for one in operands)
        with np.errstate(invalid="ignore"):
            return np.ma.where(diverged, np.inf, function(*operands))

    return keeping


_OPERATORS = {
    ast.Add: _keeping_infinities(np.ma.add),
    ast.Sub: _keeping_infinities(np.ma.subtract),
    ast.Mult: _keeping_infinities(np.ma.multiply),
    ast.Div: _keeping_infinities(np.ma.divide),
}
_FUNCTIONS: dict[str, Callable[..., Any]] = {
    "sqrt": _keeping_infinities(np.ma.sqrt),
    "abs": np.ma.abs,
    "join": lambda *parts: np.ma.column_stack(parts),
}


def parts_of(path: Path) -> list[Part]:
    """The arrays that are in other files. Raises ElementTree.ParseError if it is not whole."""
    return Xdmf(path, "").parts()


def _type_of(element: Element, usual: str = "") -> str:
    """Version 2 writes GridType, and version 3 may write Type."""
    return element.get(f"{element.tag}Type") or element.get("Type") or usual


def _words_in(numbers: str | None) -> list[str]:
    return with_plain_numbers(f" {numbers or ''} ".encode()).decode().split()


def _value_of(node: ast.expr, items: list[Any]) -> Any:
    """Of a Function, whose $0 is spelt _0. Raises KeyError if it is not plain arithmetic."""
    if isinstance(node, ast.Name):
        return items[int(node.id[1:])]
    if isinstance(node, ast.Constant):
        return float(node.value)
    if isinstance(node, ast.BinOp):
        return _OPERATORS[type(node.op)](_value_of(node.left, items), _value_of(node.right, items))
    if isinstance(node, ast.Call) and isinstance(node.func, ast.Name):
        return _FUNCTIONS[node.func.id.lower()](*(_value_of(one, items) for one in node.args))
    raise KeyError(node)


def _rows_of(centres: Callable[..., Any], grid: Element, at_cells: bool, rows: Any) -> Any:
    return centres(grid, at_cells)[rows]


class Xdmf(Output):
    def __init__(self, path: Path, ids: str) -> None:
        super().__init__(path, ids)
        self._root = ElementTree.parse(path).getroot()
        self._folder = (path.resolve() if path.is_symlink() else path).parent
        self._cached_centres = functools.lru_cache(1)(self._centres)
        self._cached_corners = functools.lru_cache(1)(self._corners)

    def parts(self) -> list[Part]:
        parts = []
        for owner in self._root.iterfind(".//Grid/*"):
            array = owner.get("Name") if owner.tag == "Attribute" else None
            for item in map(self._followed, owner.iter("DataItem") if owner.tag != "Grid" else []):
                if item.get("Format") in ("HDF", "Binary"):
                    file, where = self._place_of(item)
                    parts.append(Part(file, array=array, where=where or item.get("Seek", "")))
        return parts

    def steps(self, wanted: Wanted) -> Iterator[Step]:
        whole, grids = self._grids_with(wanted)
        listed = self._listed_times(whole)
        written = self._steps_written(grids, wanted.name)
        if grids and not written:
            raise self.never_wrote(wanted)
        for step, grid in enumerate(grids[:written]):
            arrays = self._arrays(grid, wanted.name)
            if not arrays:
                raise self.lacks(wanted, (one.get("Name", "") for one in grid.findall("Attribute")))
            meshes = (grid, *self._included_by(grid), *grids[:1], *self._root.iter("Grid"))
            mesh = next((one for one in meshes if one.find("Geometry") is not None), grid)
            ids = dict(self._arrays(mesh, self.ids) + self._arrays(grid, self.ids))
            if not ids and mesh is not grid:  # which has the cells of the first step, and their ids
                ids = dict(self._arrays(grids[0], self.ids))
            found = [(place, *self._by_id(ids.get(place), one, wanted)) for place, one in arrays]
            place, values, rows = max(found, key=lambda one: len(one[1]) == wanted.cells)
            # The ids may be meant for another field, if the centres can vouch for this one.
            if self.ids and place not in ids and (wanted.any_mesh or not ids):
                raise BadInput(
                    f"step {step} of {self.path} has no array of ids called '{self.ids}' on each "
                    f"{place.lower()}.\n  Write it wherever the mesh is written."
                )
            is_partial = wanted.may_be_partial and place in ids and len(values) < wanted.cells
            has_its_cells = is_partial or len(values) == wanted.cells
            if not has_its_cells or (values.size > len(values)) != wanted.vector:
                raise self.misfit(wanted, values.shape)
            centres = functools.partial(_rows_of, self._cached_centres, mesh, place == "Cell", rows)
            when = When(next(iter(self._listed_times(grid) or listed[step:]), None))
            corners = functools.partial(self._cached_corners, mesh)
            units, hints = self._units(dict(arrays)[place])
            values = values if wanted.vector else values.ravel()
            own_ids = self._read(ids[place]).ravel()[rows] if is_partial else None
            yield Step(values, centres, when, corners, units=units, hints=hints, ids=own_ids)

    def _steps_written(self, grids: list[Element], name: str) -> int:
        """The description may have been written first, with all the steps."""
        for count in range(len(grids), 0, -1):
            arrays = [one for _, one in self._arrays(grids[count - 1], name)]
            if not arrays or any(map(self._is_written, arrays)):
                return count
        return 0

    def _is_written(self, item: Element, row: int = 0) -> bool:
        """Whether it has stored anything from that row on."""
        inner = [*map(self._followed, item.findall("DataItem"))]
        if item.get("ItemType", item.get("Type")) == "HyperSlab" and len(inner) == 2:
            return self._is_written(inner[1], self._slices(inner[0], "slab")[0].start)
        if inner or item.get("Format") != "HDF":
            return not inner or any(map(self._is_written, inner))
        with self._dataset(item) as dataset:
            return not dataset.stored.shape or row < steps_written(dataset.stored, 0)

    def _included_by(self, grid: Element) -> Iterator[Element]:
        """The grid whose mesh it shares."""
        for one in grid.iterfind("{*}include"):
            if pointer := _INCLUDED_MESH.fullmatch(one.get("xpointer", "").strip()):
                with contextlib.suppress(SyntaxError):  # ElementTree has only part of XPath
                    yield from self._root.findall("." + "/" * ("(//" in pointer[0]) + pointer[1])

    def _units(self, array: Element) -> tuple[str, tuple[str, ...]]:
        """Its own, or else those of its datasets, unless a Function may have changed them."""
        labels = {it.get("Name", ""): it.get("Value", it.text) for it in array.iter("Information")}
        found = [units_of(Variable("", None, labels | array.attrib), Variable("", None, {}))]
        items = [it for one in array.iter("DataItem") for it in self._followed(one).iter()]
        if not any(re.search("(?i)[*/]|sqrt", one.get("Function", "")) for one in items):
            for item in (one for one in items if one.get("Format") == "HDF" and not len(one)):
                with self._dataset(item) as dataset:
                    groups = ChainMap(*group_attributes_of_hdf5(dataset.stored.file, dataset))
                    found.append(units_of(dataset, Variable("", None, dict(groups))))
        stated = tuple(dict.fromkeys(units for units, _ in found if units))
        if any(are_unlike(stated[0], other) for other in stated):
            raise self._unread(f"its {array.get('Name')} is in {' and in '.join(stated)}")
        return "".join(stated[:1]), tuple(one for _, hints in found for one in hints)

    @contextlib.contextmanager
    def _dataset(self, item: Element) -> Iterator[Variable]:
        import h5py

        file, where = self._place_of(item)
        with h5py.File(from_here(file), "r") as arrays:
            yield Variable.of_hdf5(arrays[where])

    def _listed_times(self, grid: Element) -> list[float]:
        """Its own time, or those of the steps in it."""
        time = grid.find("Time")
        if time is None or _type_of(time) == "Range":
            return []
        if time.find("DataItem") is None:
            words = _words_in(time.get("Value"))
        elif (item := self._followed(time.findall("DataItem")[0])).get("Format", "XML") == "XML":
            words = _words_in(item.text)  # in full, whatever its Precision
        else:
            words = np.ma.filled(self._read(time).astype(float), np.nan).ravel()
        times = [float(one) for one in words]
        if _type_of(time) == "HyperSlab":
            start, stride, count = times
            return [start + stride * step for step in range(min(int(count), len(grid)))]
        return times if len(times) > 1 or grid.find("Grid") is None else []

    def _grids_with(self, wanted: Wanted) -> tuple[Element, list[Element]]:
        """The one that has all the steps, and one for each."""
        found = []
        for grid in self._root.iterfind("Domain/Grid"):
            if any(one.get("Name") == wanted.name for one in grid.iter("Attribute")):
                found.append(grid)
        if not found:
            raise self.lacks(wanted, (one.get("Name", "") for one in self._root.iter("Attribute")))
        grids = found[0].findall("Grid") if found[0].get("CollectionType") == "Temporal" else found
        if len(found) > 1 or any(grid.find("Grid") is not None for grid in grids):
            raise self._unread(f"'{wanted.name}' is in several grids")
        return found[0], grids

    def _arrays(self, grid: Element, name: str) -> list[tuple[str, Element]]:
        """Those of that name, each with whether it is on each Cell or each Node."""
        named = [one for one in grid.findall("Attribute") if one.get("Name") == name]
        places = ("Cell", "Node")
        return [(at, one) for at in places for one in named if one.get("Center", "Node") == at]

    def _by_id(self, ids: Element | None, array: Element, wanted: Wanted) -> tuple[Any, Any]:
        values = self._read(array, wanted)
        rows: Any = slice(None)
        if self.ids and ids is not None:
            rows = self.rows_by_id(self._read(ids).ravel(), wanted, values)
        return values[rows], rows

    def _corners(self, grid: Element) -> Any:
        topology = grid.find("Topology")
        return None if topology is None else np.asarray(self._read(self._followed(topology)))

    def meshes(self, sought: Sought) -> Iterator[Mesh]:
        for number, whole in enumerate(self._root.iterfind("Domain/Grid")):
            if (grid := whole.find(".//Geometry/..")) is not None:
                if any(re.search(r"\d$", _type_of(one)) for one in grid.iter("Topology")):
                    raise BadInput("its cells are not linear")
                points, blocks = self._points_and_cells(grid, True)
                if self.ids:
                    points, blocks = self._sorted(grid, sought.at_nodes, points, blocks)
                yield mesh_of(points, *blocks)._replace(name=whole.get("Name", f"grid {number}"))

    def _sorted(
        self, grid: Element, at_nodes: bool, points: Any, blocks: list[Block]
    ) -> tuple[Any, list[Block]]:
        array = dict(self._arrays(grid, self.ids)).get("Node" if at_nodes else "Cell")
        if array is None:
            raise BadInput(f"it has no array of ids called '{self.ids}'")
        ids = np.asarray(self._read(array), int).ravel()
        rows = self.rows_by_id(ids, Wanted(self.ids, 0), ids)
        if at_nodes:
            return points[rows], [one._replace(corners=ids[one.corners]) for one in blocks]
        widest = max(one.corners.shape[1] for one in blocks)
        padded = [
            np.pad(corners, [(0, 0), (0, widest - corners.shape[1])], constant_values=-1)
            for corners, _ in blocks
        ]
        is_solid = np.concatenate([np.full(len(one.corners), one.is_solid) for one in blocks])
        return points, [Block(np.concatenate(padded)[rows], is_solid[rows])]

    def _centres(self, grid: Element, at_cells: bool) -> Any:
        points, blocks = self._points_and_cells(grid, at_cells)
        return (
            np.concatenate([points[one.corners].mean(1) for one in blocks]) if at_cells else points
        )

    def _points_and_cells(self, grid: Element, with_cells: bool) -> tuple[Any, list[Block]]:
        geometry, topology = grid.find("Geometry"), grid.find("Topology")
        if geometry is not None and topology is not None:
            geometry, topology = self._followed(geometry), self._followed(topology)
        axes = "" if geometry is None else _type_of(geometry, "XYZ").replace("_", "")
        if geometry is None or topology is None or axes not in ("XY", "XYZ"):
            raise self._unread("its mesh is not a list of points and cells")
        lists = (self._item(self._followed(it), axes, None) for it in geometry.findall("DataItem"))
        points = np.stack([*map(np.ravel, map(np.asarray, lists))], -1).reshape(-1, len(axes))
        if origin := _words_in(geometry.get("Origin")):
            points = points + np.array(origin, float)[: len(axes)]
        if not with_cells:
            return points, []
        kinds = [_type_of(topology).lower()]
        blocks = [np.asarray(self._read(topology), int)]
        if _type_of(topology) == "Mixed":
            from meshio import ReadError
            from meshio.xdmf.common import translate_mixed_cells

            try:
                mixed = translate_mixed_cells(blocks[0].ravel())
                blocks, kinds = [one.data for one in mixed], [one.type for one in mixed]
            except (ReadError, KeyError):
                raise self._unread("it mixes kinds of cell that meshio does not know") from None
        elif blocks[0].ndim == 1:
            count = topology.get("NumberOfElements") or topology.get("Dimensions") or "-1"
            each: Any = topology.get("NodesPerElement") or _CORNERS.get(
                _type_of(topology).lower(), 1
            )
            blocks = [blocks[0].reshape(int(count.split()[0]), int(each) if count == "-1" else -1)]
        first = int(topology.get("BaseOffset", 0))
        return points, [
            Block(one - first, kind.startswith(_SOLIDS)) for one, kind in zip(blocks, kinds)
        ]

    def _followed(self, item: Element) -> Element:
        if not (reference := item.get("Reference")):
            return item
        steps = ((item.text or "") if reference == "XML" else reference).strip().split("/")[2:]
        target = self._root.find("/".join(steps)) if steps else None
        if target is None or target.get("Reference"):
            raise self._unread(f"nothing is at {'/'.join(steps)}")
        return target

    def _place_of(self, item: Element) -> tuple[Path, str]:
        name, _, where = (item.text or "").strip().partition(":")
        file = self._folder / name
        # meshio names a binary file from the folder in which the solver ran.
        is_from_there = not where and not file.exists() and Path(name).parent == self._folder
        return Path(name) if is_from_there else file, where

    def _read(self, owner: Element, wanted: Wanted | None = None) -> Any:
        items = [*map(self._followed, owner.findall("DataItem"))]
        if len(items) != 1:
            raise self._unread(f"its {owner.get('Name', owner.tag)} is not one array")
        return self._item(items[0], owner.get("Name", owner.tag), wanted)

    def _item(self, item: Element, name: str, wanted: Wanted | None, index: Any = ()) -> Any:
        """`index` has a slice for each axis to cut, and may have some to spare."""
        kind = item.get("ItemType", item.get("Type", "Uniform"))
        if kind == "Uniform":
            return self._plain(item, name, wanted and wanted.fill_value, index)
        inner = [*map(self._followed, item.findall("DataItem"))]
        if kind == "HyperSlab" and len(inner) == 2:
            whole = self._slab(inner[0], inner[1], name, wanted)
        elif kind == "Function":
            whole = self._function(item.get("Function", "").strip(), inner, name, wanted)
        else:
            raise self._unread(f"its {name} is a {kind}")
        return whole[index[: whole.ndim]]

    def _function(
        self, formula: str, inner: list[Element], name: str, wanted: Wanted | None
    ) -> Any:
        parts = [np.squeeze(self._item(one, name, wanted)) for one in inner]
        if wanted:
            for part in parts:
                wanted.check_operands(np.ma.filled(part, 0).reshape(1, -1))
        mark = wanted and wanted.dry_mark  # which is no number to compute with
        parts = [
            np.ma.masked_where(holds(np.ma.getdata(it), [mark]), it).astype(float) for it in parts
        ]
        try:
            values = _value_of(ast.parse(formula.replace("$", "_"), mode="eval").body, parts)
        except (SyntaxError, LookupError, TypeError, ValueError):
            raise self._unread(f"its {name} is {formula}, which is not plain arithmetic") from None
        return values if np.ma.is_masked(values) else np.ma.getdata(values)

    def _slices(self, choice: Element, name: str) -> tuple[slice, ...]:
        """`choice` has a start, a stride and a count for each axis."""
        is_text = choice.get("Format", "XML") == "XML"
        numbers = _words_in(choice.text) if is_text else self._plain(choice, name, None, ())
        starts, strides, counts = np.array(numbers, float).astype(int).reshape(3, -1)
        return tuple(map(slice, starts, starts + strides * counts, strides))

    def _slab(self, choice: Element, whole: Element, name: str, wanted: Wanted | None) -> Any:
        """BASEMENT adds an axis of 1."""
        slices = self._slices(choice, name)
        slab = self._item(whole, name, wanted, slices)
        spare = slices[slab.ndim :]
        slab = slab.reshape(slab.shape + (1,) * len(spare))[(..., *spare)]
        counts = tuple(int((one.stop - one.start) // one.step) for one in slices)
        if slab.shape != counts:
            raise self._unread(
                f"its {name} takes {counts} values from an array that has {slab.shape} there"
            )
        return np.squeeze(slab) if slab.size > 1 else slab.ravel()

    def _plain(self, item: Element, name: str, fill_value: float | None, index: Any) -> Any:
        if item.get("Format") == "HDF":
            with self._dataset(item) as dataset:
                return dataset.read(index[: dataset.stored.ndim], fill_value)
        kind = item.get("NumberType") or item.get("DataType") or "Float"
        size = 1 if "Char" in kind else item.get("Precision", 4)
        stored = np.dtype(f"{_BYTE_ORDERS[item.get('Endian', 'Native')]}{_KINDS[kind]}{size}")
        shape = tuple(int(one) for one in item.attrib["Dimensions"].split())
        if item.get("Format", "XML") == "XML":
            values = np.array(_words_in(item.text), float).astype(stored).reshape(shape)
        elif item.get("Format") == "Binary" and item.get("Compression", "Raw") == "Raw":
            offset = int(item.get("Seek", 0))
            values = np.memmap(self._place_of(item)[0], stored, "r", offset, shape)
        else:
            raise self._unread(f"its {name} is in an unknown format")
        return Variable(name, np.array(values[index[: len(shape)]]), {}).read(..., fill_value)

    def _unread(self, why: str) -> BadInput:
        return BadInput(f"cannot read {self.path}: {why}.\n  Name its HDF5 files instead.")
