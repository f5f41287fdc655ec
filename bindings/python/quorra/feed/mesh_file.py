"""Takes a study's mesh from any file that the feed reads, for src/study/mesh/solver_file.cpp."""

from __future__ import annotations

import os
import sys
from pathlib import Path

from quorra.errors import BadInput
from quorra.feed import quantities
from quorra.feed.meshes import Mesh, Sought
from quorra.feed.series import open_output


def _listed(meshes: list[Mesh]) -> str:
    return ", ".join(dict.fromkeys(f"'{one.name}'" for one in meshes))


def chosen_mesh(file: Path, sought: Sought, part: str = "", ids: str = "") -> Mesh:
    every = list(open_output(file, ids).meshes(sought))
    meshes = [one for one in every if not part or f"/{part}/" in f"/{one.name}/"]
    fitting = [one for one in meshes if one.fits(sought)]
    studys = f"{sought.size} {'nodes' if sought.at_nodes else 'cells'}"
    if not every:
        raise BadInput(f"it has neither a table of cells' corners nor a grid of {studys}")
    if not meshes:
        raise BadInput(f"mesh.part is '{part}', but it has only {_listed(every)}")
    if not fitting:
        sizes = (f"{one.name} has {one.cells} cells and {one.nodes} nodes" for one in meshes)
        raise BadInput(f"the study has {studys}, but {', or '.join(sizes)}")
    if len({one.as_vtu() for one in fitting if len(fitting) > 1}) > 1:
        raise BadInput(
            f"it has several meshes of {studys}: {_listed(fitting)}. Name one with mesh.part"
        )
    mesh = fitting[0]
    is_other_kind = mesh.units and (mesh.units == "degrees") != sought.in_degrees
    if is_other_kind or quantities.are_unlike(mesh.units, sought.units):
        raise BadInput(f"its coordinates are in {mesh.units}, and mesh.units is {sought.units}")
    return mesh


def main(file: str, size: str, at: str, units: str, part: str, ids: str) -> int:
    """Prints a .vtu file, or else the reason why not. Returns the exit code."""
    os.environ.update(HDF5_USE_FILE_LOCKING="FALSE", NCRCENV_IGNORE="1")
    with open(os.dup(1), "wb") as out, open(os.devnull, "wb") as nowhere:
        for stream in 1, 2:  # the libraries' warnings would land in the middle of the file
            os.dup2(nowhere.fileno(), stream)
        try:
            sought = Sought(int(size), at == "nodes", units)
            out.write(chosen_mesh(Path(file), sought, part, ids).as_vtu())
            return 0
        except ImportError as error:
            why = f"{sys.executable} lacks {error.name}. Install that, or set QUORRA_PYTHON"
        except Exception as error:  # whose traceback would go nowhere
            why = str(error) or type(error).__name__
        out.write(why.rstrip(".").encode(errors="replace"))
        return 2
