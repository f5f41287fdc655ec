"""An HDF5 array may keep its values in other files, and reads as zeros where one is missing."""

from __future__ import annotations

import glob
import os
from pathlib import Path
from typing import Any, Iterator

_SIGNATURE = b"\x89HDF\r\n\x1a\n"
_DEEPEST = 8


def _found(name: str, beside: Path, prefixes: str) -> Path:
    """Where HDF5 looks for it. If it is nowhere, the likeliest place."""
    named = Path(name)
    tail = Path(named.name) if named.is_absolute() else named
    listed = os.environ.get(prefixes, "").replace("${ORIGIN}", str(beside.parent)).split(":")
    folders = [*map(Path, filter(None, listed)), beside.parent, Path(), beside.resolve().parent]
    places = [named] * named.is_absolute() + [folder / tail for folder in folders]
    return next((one for one in places if one.exists()), beside.parent / named)


def _virtual_sources(dataset: Any) -> Iterator[tuple[Path, str]]:
    file = Path(dataset.file.filename)
    for source in dataset.virtual_sources() if dataset.is_virtual else ():
        if "%b" in source.file_name + source.dset_name:  # as many blocks as there are
            pattern = glob.escape(str(file.parent / source.file_name)).replace("%b", "[0-9]*")
            yield from ((Path(one), "") for one in glob.glob(pattern))
        elif source.file_name == ".":
            yield file, source.dset_name
        else:
            name = source.file_name.replace("%%", "%")
            yield _found(name, file, "HDF5_VDS_PREFIX"), source.dset_name.replace("%%", "%")


def arrays_behind(file: Path, name: str, depth: int = 0) -> Iterator[tuple[Path, str]]:
    """The files and arrays that hold this one's values. None is opened until it has been given."""
    if not (name and file.exists()) or depth > _DEEPEST:
        return
    with file.open("rb") as stream:
        if stream.read(len(_SIGNATURE)) != _SIGNATURE:
            return
    try:
        import h5py
    except ImportError:  # NetCDF does not need it
        return
    found: list[tuple[Path, str]] = []
    with h5py.File(file, "r") as arrays:
        names = name.strip("/").split("/")
        for count in range(1, len(names) + 1):
            link = arrays.get("/".join(names[:count]), getlink=True)
            if isinstance(link, h5py.ExternalLink):
                where = "/".join([link.path, *names[count:]])
                found = [(_found(link.filename, file, "HDF5_EXT_PREFIX"), where)]
            if found or link is None:
                break
        if not found and isinstance(dataset := arrays.get(name), h5py.Dataset):
            found = [*_virtual_sources(dataset)]
            found += [(Path(raw), "") for raw, _, _ in dataset.external or ()]
        elif not found and depth:
            raise OSError(f"{file} lacks the array '{name}', which another refers to")
    for one in found:
        yield one
        yield from arrays_behind(*one, depth + 1)
