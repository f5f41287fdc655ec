"""A study whose servers have stopped: telling that they have, and reading its maps.nc."""

from __future__ import annotations

import contextlib
import functools
import hashlib
import json
import mmap
import os
import shutil
import tempfile
import threading
import weakref
from pathlib import Path
from typing import Any, Callable, Sequence

import numpy as np
import xarray as xr
from numpy.typing import NDArray
from xarray.backends.netCDF4_ import NETCDF4_PYTHON_LOCK

from quorra._basis import Basis, basis_of, check_basis
from quorra._command import run_program
from quorra._folder import held
from quorra._lazy import Indices, LazyArray, Selection, among, checked, covers, with_cell_ids
from quorra._netcdf_settings import only_own_settings
from quorra.errors import Expired, QuorraError, Unavailable

# NetCDF is not safe for threads, and xarray's own lock covers only the reading of values.
_NETCDF = threading.RLock()
_UNWANTED_VALUES = 1 << 20  # that one read may have beside those that are wanted


def has_stopped(directory: Path) -> bool:
    """Whether no process is left that could answer, or start one that would."""
    try:
        nodes = json.loads(run_program(directory, "status", "--json"))["nodes"]
    except QuorraError:
        return False  # for all that can be told
    return not any(node["running"] for node in nodes)


def basis_on_disk(directory: Path) -> Basis | None:
    """That of the study as it is now; None if the directory has been moved or removed."""
    # An edit that reaches this host changes one of these, by whichever way it comes.
    names = ("secret", "spare/secret", "definition", "roster", "maps.nc")
    versions = []
    with contextlib.suppress(FileNotFoundError), held(directory) as folder:
        for mark in [folder / name for name in names] + sorted(folder.glob("witness/*")):
            with contextlib.suppress(FileNotFoundError, PermissionError):  # a colleague sees few
                status = mark.stat()
                versions += [status.st_ino, status.st_ctime_ns]
    return json.loads(_ask_once(directory, ("basis",), *versions)) if versions else None


@functools.lru_cache(maxsize=64)
def _ask_once(directory: Path, arguments: tuple[str, ...], *_versions: int) -> str:
    return run_program(directory, *arguments)


@functools.cache
def _start_netcdf() -> Any:
    with only_own_settings():
        import netCDF4  # a running study is read without it

        with contextlib.suppress(OSError):
            netCDF4.Dataset(os.devnull)
    return netCDF4


def _open_netcdf(file: Path) -> Any:
    """HDF5 will not open a file that is locked, as anyone who can read it may arrange.

    Nothing ever writes into a maps.nc, so it is then read through a memory map, which takes no
    lock.
    """
    netCDF4 = _start_netcdf()
    with held(file.parent) as folder:
        try:
            return netCDF4.Dataset(folder / file.name)
        except OSError:
            try:
                with (folder / file.name).open("rb") as opened:
                    memory = mmap.mmap(opened.fileno(), 0, access=mmap.ACCESS_READ)
            except OSError as error:
                error.filename = str(file)
                raise
    return netCDF4.Dataset(file.name, memory=memory)


def _is_labelled(axis: Any) -> bool:
    return axis == "percentile" or axis.endswith(("threshold", "_thresholds"))


def _is_interval(name: str) -> bool:
    return name.endswith(("_confidence_lower", "_confidence_upper"))


def _digests(maps: Any) -> dict[str, str]:
    """For each variable, of all that decides its numbers and gives meaning to their positions."""
    attributes = maps.__dict__
    epoch = [attributes.get(name) for name in ("study_id", "bookmark", "epoch")]
    release = attributes.get("made_from", "").partition("-")[0]
    basis = json.loads(attributes.get("basis", "{}"))
    axes = {
        name: maps[name][:].tolist() if _is_labelled(name) else axis.size
        for name, axis in maps.dimensions.items()
    }
    digests = {}
    for name, variable in maps.variables.items():
        facts = [epoch, release, basis_of(name, basis), [axes[one] for one in variable.dimensions]]
        facts.append(_is_interval(name) and attributes.get("uncounted_runs"))
        digests[name] = hashlib.sha256(repr(facts).encode()).hexdigest()
    return digests


class _OpenMaps:
    """A file that is open for as long as this lasts."""

    def __init__(self, file: Path) -> None:
        self.netcdf = _open_netcdf(file)
        weakref.finalize(self, self.netcdf.close)
        self.digests = _digests(self.netcdf)


class _Share:
    """One reader's share of the only handle that this process has for a file.

    With two handles, closing one leaves HDF5 with dangling pointers in the other's strings.
    """

    _open = weakref.WeakValueDictionary[tuple[int, ...], _OpenMaps]()

    def __init__(self, file: Path) -> None:
        status = file.stat()
        key = status.st_dev, status.st_ino, status.st_mtime_ns
        self.shared = self._open[key] = self._open.get(key) or _OpenMaps(file)

    def __getattr__(self, name: str) -> Any:
        return getattr(object.__getattribute__(self, "shared").netcdf, name)

    def close(self) -> None:
        del self.shared


class _Opener:
    """xarray opens a file again after close(), in another process, or to save on descriptors.

    By then it may be another export, in which some variables mean something else.
    """

    def __init__(self, file: Path) -> None:
        self._file = file
        with NETCDF4_PYTHON_LOCK, contextlib.closing(_Share(file)) as maps:
            self._first = self._latest = maps.shared.digests
            self.cell_axes = [
                (name, axis.size, maps.variables[name].__dict__)
                for name, axis in maps.dimensions.items()
                if name.endswith("cell") and name in maps.variables
                if maps.variables[name][-1] == axis.size - 1  # unlike a window's
            ]

    def __call__(self, mode: str) -> _Share:
        maps = _Share(self._file)
        self._latest = maps.shared.digests
        self.check("run")
        return maps

    def check(self, name: str) -> None:
        if self._latest.get(name) != self._first.get(name):
            raise Expired(
                f"{self._file} has been written again since this dataset was opened, so it can be "
                f"read no further.\n  Open the study again: quorra.open({str(self._file.parent)!r})"
            )


class _XarraysLock:
    """The lock itself cannot be pickled unless dask is installed."""

    def __enter__(self) -> None:
        NETCDF4_PYTHON_LOCK.acquire()

    def __exit__(self, *_: object) -> None:
        NETCDF4_PYTHON_LOCK.release()


def _open_maps(opener: _Opener, **options: Any) -> xr.Dataset:
    """It lacks the opener's `cell_axes`."""
    manager = xr.backends.CachingFileManager(opener, mode="r")
    store = xr.backends.NetCDF4DataStore(manager, lock=_XarraysLock())
    options["drop_variables"] = [name for name, _, _ in opener.cell_axes]
    # Times stay numbers, as they are while the study runs.
    return xr.open_dataset(store, decode_times=False, decode_timedelta=False, **options)


def _read_numbers(variable: xr.Variable, indices: Sequence[Indices]) -> NDArray[Any]:
    """The last axis is read in stretches, since NetCDF would take each index by itself."""
    *leading, cells = indices
    whole = (slice(one[0], one[-1] + 1) for one in leading)
    keys = [
        cut if np.array_equal(one, np.arange(cut.start, cut.stop)) else one
        for cut, one in zip(whole, leading)
    ]
    values = np.empty([one.size for one in indices], variable.dtype)
    most = cells.size + _UNWANTED_VALUES * cells.size // values.size
    for piece, cover in covers(cells, most, strided=False):
        stretch = variable[(*keys, slice(cover.start, cover.stop))].values
        values[..., piece] = stretch[..., among(cover, cells[piece])]
    return values


def _read_part(
    _file: object, check: Callable[[], None], variable: xr.Variable, *indices: Indices
) -> NDArray[Any]:
    """It is given the file's name, which may be a _Scratch, only to keep that."""
    whole = tuple(slice(one[0], one[-1] + 1) for one in indices)
    with _NETCDF:
        try:
            if variable.dtype.kind in "OU":  # netCDF4 makes strides of indices; strings have none
                return variable[whole].values[np.ix_(*(one - one[0] for one in indices))]
            return _read_numbers(variable, indices)
        finally:  # a later export may lack the variable
            check()


def _close(saved: xr.Dataset) -> None:
    with _NETCDF:
        saved.close()


class _SavedStudy(xr.backends.BackendEntrypoint):
    """xarray's own backend for NetCDF leaves values out of a reversed slice."""

    open_dataset_parameters = ("filename_or_obj", "drop_variables")

    def open_dataset(self, filename_or_obj: Any, drop_variables: Any = None, **_: Any) -> Any:
        opener = _Opener(Path(filename_or_obj))
        saved = _open_maps(opener, cache=False)
        lazy = {}
        for name, one in saved.variables.items():
            if one.ndim and name not in saved.dims:
                if one.ndim == 1 and not str(one.dims[0]).endswith("cell"):
                    one.load()  # a label, which any edit may change
                check = functools.partial(opener.check, str(name))
                read = functools.partial(_read_part, filename_or_obj, check, one)
                array = LazyArray(one.shape, one.dtype, read)
                lazy[name] = xr.Variable(one.dims, Selection(array), one.attrs, one.encoding)
        maps = xr.Dataset({**saved.variables, **lazy}, attrs=saved.attrs).set_coords(saved.coords)
        maps = with_cell_ids(maps, opener.cell_axes)
        maps.encoding = saved.encoding | {"source": str(filename_or_obj)}
        maps.set_close(functools.partial(_close, saved))
        return maps


def current_maps(directory: Path, percentiles: Sequence[float] = ()) -> xr.Dataset:
    ask = functools.partial(basis_on_disk, directory)
    while True:
        basis = ask()
        maps = _fresh_maps(directory, percentiles)
        if ask() == basis:
            return checked(maps, functools.partial(check_basis, basis=basis, ask=ask))
        maps.close()


def _fresh_maps(directory: Path, percentiles: Sequence[float]) -> xr.Dataset:
    run_program(directory, "export", "--if-stale")
    with _NETCDF:
        maps = xr.open_dataset(directory / "maps.nc", engine=_SavedStudy)
    if {*percentiles} <= {*maps.percentile.values}:
        return maps.sel(percentile=percentiles) if percentiles else maps
    maps.close()
    return exported(directory, f"--percentile={','.join(map(str, percentiles))}")


def archived_maps(file: Path, percentiles: Sequence[float]) -> xr.Dataset:
    run_program(file.parent, "export", "--only-check", f"--from={file}")
    with _NETCDF:
        maps = xr.open_dataset(file, engine=_SavedStudy)
    saved = maps.percentile.values.tolist()
    if {*percentiles} <= {*saved}:
        return maps.sel(percentile=percentiles) if percentiles else maps
    maps.close()
    raise QuorraError(
        f"{file} has only the percentiles {saved}.\n  Open the study's directory for others."
    )


def exported(
    directory: Path, *options: str, refusal: type[QuorraError] = QuorraError
) -> xr.Dataset:
    """From a temporary file, which goes once nothing can read it."""
    folder = Path(tempfile.mkdtemp(prefix="quorra-percentiles-"))
    file = _Scratch(folder / "maps.nc")
    weakref.finalize(file, _remove, folder, os.getpid())
    run_program(directory, "export", file, *options, refusal=refusal)
    with _NETCDF:
        return xr.open_dataset(file, engine=_SavedStudy)


class _Scratch(str):
    """The name of a file that lasts as long as this does."""


def _remove(folder: Path, maker: int) -> None:
    if os.getpid() == maker:  # and not a forked worker
        shutil.rmtree(folder, ignore_errors=True)


def read_saved(
    directory: Path,
    identity: dict[str, Any],
    basis: Basis,
    epoch: int,
    runs: int,
    name: str,
    indices: tuple[Any, ...],
    labels: Sequence[float] = (),
) -> NDArray[Any]:
    """Part of a variable of maps.nc, if that holds this very epoch. Otherwise says what to do.

    `identity` has the attributes that the file must have. The epoch's number and
    manifest would not do: a study that is restored can reach both again, with other values.
    `labels` are the variable's percentiles or thresholds, since an export may have added to those.
    """
    file = directory / "maps.nc"
    with contextlib.suppress(OSError, ValueError):  # it is missing, or not NetCDF
        with _NETCDF, _open_maps(_Opener(file)) as saved:
            is_ours = saved.attrs.get("study_id") == identity["study_id"] and "basis" in saved.attrs
            # A file without run_order is an earlier release's, whose runs are in another order.
            if is_ours and {name, "run_order"} <= saved.variables.keys():
                if saved.epoch == epoch and saved.attrs.get("bookmark") == identity["bookmark"]:
                    check_basis(name, basis, lambda: json.loads(saved.attrs["basis"]))
                    if _is_interval(name) and saved.uncounted_runs != identity["uncounted_runs"]:
                        raise Expired(
                            f"runs have been lost since this dataset was opened, so its {name} can "
                            "be read no further.\n  Open the study again, with quorra.open."
                        )
                    status = file.stat()
                    version = status.st_ino, status.st_ctime_ns
                    _ask_once(directory, ("export", "--only-check"), *version)
                    variable = saved.variables[name]
                    if labels:
                        axis = next(i for i, one in enumerate(variable.dims) if _is_labelled(one))
                        in_file = saved[variable.dims[axis]].values.tolist()
                        places = np.array([in_file.index(label) for label in labels])
                        indices = (*indices[:axis], places[indices[axis]], *indices[axis + 1 :])
                    return _read_numbers(variable, indices)
                if saved.epoch > epoch:
                    raise Expired(
                        f"the study has stopped, and its maps.nc holds epoch {saved.epoch}, with "
                        f"{saved.run.size} runs. This dataset is of epoch {epoch}, with "
                        f"{runs}, so it can be read no further.\n"
                        f"  Open the study again: quorra.open({str(directory)!r})"
                    )
    check_basis(name, basis, lambda: basis_on_disk(directory))  # or serving it would not help
    raise Unavailable(
        f"the study has stopped, and no maps.nc holds this dataset's epoch, {epoch}.\n"
        f"  Open the study again, at its last epoch: quorra.open({str(directory)!r})\n"
        f"  Or serve it with `quorra view --dir {directory}`, and read again."
    )
