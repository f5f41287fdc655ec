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


def is_hdf5(file: Path) -> bool:
    """A block of the user's may come first, of 512 bytes or a higher power of two."""
    with file.open("rb") as stream:
        start = 0
        while (found := stream.read(len(_SIGNATURE))) not in (b"", _SIGNATURE):
            stream.seek(start := max(512, 2 * start))
    return bool(found)


def _lacks_values(array: Any, mapping: Any) -> bool:
    """Of those that a virtual dataset takes from it, unless it takes as many as there are."""
    import h5py

    taken = mapping.src_space
    if taken.get_select_type() == h5py.h5s.SEL_ALL:
        return array.size < mapping.vspace.get_select_npoints()
    if taken.get_select_type() != h5py.h5s.SEL_HYPERSLABS:
        return False
    if taken.is_regular_hyperslab() and h5py.h5s.UNLIMITED in sum(
        taken.get_regular_hyperslab(), ()
    ):
        return False
    return any(last >= size for last, size in zip(taken.get_select_bounds()[1], array.shape))


def _has_uneven_sources(file: Path, name: str) -> bool:
    """One that grows with its sources is as long as the longest, unless HDF5 is told otherwise."""
    import h5py

    access = h5py.h5p.create(h5py.h5p.DATASET_ACCESS)
    access.set_virtual_view(h5py.h5d.VDS_FIRST_MISSING)
    with h5py.File(file, "r") as arrays:
        longest = arrays[name].shape
    with h5py.File(file, "r") as arrays:
        return h5py.h5d.open(arrays.id, name.encode(), access).shape != longest


def _virtual_sources(dataset: Any) -> Iterator[tuple[Path, str, Any]]:
    file = Path(dataset.file.filename)
    for source in dataset.virtual_sources() if dataset.is_virtual else ():
        if "%b" in source.file_name + source.dset_name:  # as many blocks as there are
            pattern = glob.escape(str(file.parent / source.file_name)).replace("%b", "[0-9]*")
            yield from ((Path(one), "", None) for one in glob.glob(pattern))
        elif source.file_name == ".":
            yield file, source.dset_name, source
        else:
            name = source.file_name.replace("%%", "%")
            where = source.dset_name.replace("%%", "%")
            yield _found(name, file, "HDF5_VDS_PREFIX"), where, source


def arrays_behind(
    file: Path, name: str, depth: int = 0, mapping: Any = None
) -> Iterator[tuple[Path, str]]:
    """The files and arrays that hold this one's values. None is opened until it has been given."""
    if not (name and file.exists()) or depth > _DEEPEST:
        return
    if not is_hdf5(file):
        if depth:
            raise OSError(f"{file}, to which another refers, is not HDF5. Was its disk full?")
        return
    try:
        import h5py
    except ImportError:  # NetCDF does not need it
        return
    found: list[tuple[Path, str, Any]] = []
    grows = False
    with h5py.File(file, "r") as arrays:
        names = name.strip("/").split("/")
        for count in range(1, len(names) + 1):
            link = arrays.get("/".join(names[:count]), getlink=True)
            if isinstance(link, h5py.ExternalLink):
                where = "/".join([link.path, *names[count:]])
                found = [(_found(link.filename, file, "HDF5_EXT_PREFIX"), where, mapping)]
            if found or link is None:
                break
        if not found and isinstance(dataset := arrays.get(name), h5py.Dataset):
            if mapping and _lacks_values(dataset, mapping):
                raise OSError(
                    f"'{name}' in {file} has fewer values than another array takes from it"
                )
            found = [*_virtual_sources(dataset)]
            grows = bool(found) and None in dataset.maxshape
            found += [(Path(raw), "", None) for raw, _, _ in dataset.external or ()]
        elif not found and depth:
            raise OSError(f"{file} lacks the array '{name}', which another refers to")
    for source, where, its_mapping in found:
        yield source, where
        yield from arrays_behind(source, where, depth + 1, its_mapping)
    if grows and all(one.exists() for one, _, _ in found) and _has_uneven_sources(file, name):
        raise OSError(f"the arrays that '{name}' in {file} joins are not all as long")
