"""Makes a solver's ids, values and centres into plain arrays, refusing whatever that would change.

NumPy drops masks, wraps integers and rounds without a word. Each function here raises ValueError
instead, with a reason that is written to follow the name of what it was given.
"""

import contextlib
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import numpy as np
import numpy.typing as npt

# What netCDF returns for a value that was never written. xarray takes it for data.
NETCDF_FILL = 9.969209968386869e36
_FLOATS = np.dtype("f8"), np.dtype("f4")


class Cells:
    """One rank's cell ids, and the arrays that must line up with them."""

    def __init__(self, cell_ids: Any) -> None:
        ids, missing = _unmasked(cell_ids)
        if missing.any():
            raise ValueError(
                f"have no value at index {np.flatnonzero(missing)[0]}, which is masked or holds "
                "the fill value. If those are ghost cells, give them the id -1, as with filled(-1)"
            )
        if ids.size > 0 and ids.dtype.kind not in "iu":
            raise ValueError(f"are {ids.dtype}. Pass an array of integers")
        if ids.dtype.kind == "u" and (ids >= np.uint64(2**63)).any():
            raise ValueError(f"include {ids.max()}. For ghost cells, pass -1 in a signed array")
        self.ids: npt.NDArray[np.int64] = np.array(ids, np.int64, order="C")
        self._dims = _dimensions(cell_ids)

    def values(self, given: Any, takes_nan: bool = False) -> npt.NDArray[Any]:
        """Contiguous float32 or float64. It leaves a wrong length for libquorra to explain."""
        # A plain array of floats, shaped like the ids or flat, has nothing for the checks to find.
        if type(given) is np.ndarray and given.dtype in _FLOATS:
            if given.shape == self.ids.shape or given.ndim == 1:
                return np.ascontiguousarray(given)
        array, missing = _unmasked(given)
        if array.dtype.kind not in "biuf":
            raise ValueError(f"holds {array.dtype}. Send real numbers")
        with np.errstate(all="ignore"):
            floats = np.asarray(array, "f4" if array.dtype == np.float32 else "f8", order="C")
        if array.size != self.ids.size:
            return floats
        self._check_order(array.shape, _dimensions(given))
        if takes_nan:
            floats = np.where(missing, floats.dtype.type(np.nan), floats)
        elif cell := self._first_cell(missing):
            raise ValueError(
                f"has no value at {cell}, which is masked or holds the fill value. Every cell "
                "needs one: say what it is with filled(), or with the field's `missing` in the "
                "study file, such as a depth of 0 on dry land"
            )
        if cell := self._first_cell(_rounded(array, floats) & ~missing):
            raise ValueError(
                f"holds {array.dtype}, and its value at {cell} does not fit a float64. If it may "
                "be rounded, convert it with astype(float)"
            )
        return floats

    def centres(self, given: Any) -> npt.NDArray[np.float64]:
        """A contiguous row of coordinates for each id."""
        array, missing = _unmasked(given)
        rows = self.ids.shape, (self.ids.size,)
        axes = 1 if array.shape in rows else array.shape[-1] if array.ndim else 0
        lined_up = array.shape in rows or array.shape[:-1] in rows
        if array.dtype.kind not in "iuf" or not lined_up or not 1 <= axes <= 3:
            raise ValueError(
                f"are {array.dtype} of shape {array.shape}, for ids of shape {self.ids.shape}. "
                "Give one to three for each id, as with np.stack([x, y], axis=-1)"
            )
        # libquorra refuses NaN, except in a ghost cell.
        return np.ascontiguousarray(np.where(missing, np.nan, array), "f8").reshape(-1, axes)

    def _check_order(self, shape: tuple[int, ...], dims: tuple[Any, ...]) -> None:
        """Of two arrays of one size, one may be the transpose of the other."""
        theirs, ours = ([n for n in one if n != 1] for one in (shape, self.ids.shape))
        if len(theirs) > 1 and len(ours) > 1 and theirs != ours:
            found = f"the shape {shape}, but the cell ids have {self.ids.shape}"
        elif [it for it in dims if it in self._dims] != [it for it in self._dims if it in dims]:
            found = f"the dimensions {dims}, but the cell ids have {self._dims}"
        else:
            return
        raise ValueError(f"has {found}. Transpose or reshape it to match them")

    def _first_cell(self, chosen: Any) -> str | None:
        """Names the first that is not a ghost cell, since their values are never read."""
        if not chosen.any():
            return None
        ids = self.ids.ravel()[chosen.ravel()]
        return f"cell {ids[ids >= 0][0]}" if (ids >= 0).any() else None


def _dimensions(given: Any) -> tuple[Any, ...]:
    """Their names, as xarray has them, or netCDF4 and SciPy."""
    return tuple(given.dims if hasattr(given, "dims") else getattr(given, "dimensions", ()))


def _unmasked(given: Any) -> tuple[npt.NDArray[Any], Any]:
    """The plain array, and where it has no value: booleans of its shape, or else np.False_."""
    if isinstance(given, Sequence) and not isinstance(given, (str, bytes, memoryview)):
        if all(issubclass(kind, (int, float, np.generic)) for kind in set(map(type, given))):
            return np.asarray(given), np.False_
        parts = [_unmasked(part) for part in given]
        if len({array.shape for array, _ in parts}) > 1:
            raise ValueError("came in parts of unequal shapes. Join them with np.ma.concatenate")
        masks = [np.broadcast_to(missing, array.shape) for array, missing in parts]
        return np.array([array for array, _ in parts]), np.array(masks)
    masked = np.asanyarray(given)  # a netCDF4 variable, too, gives a masked array
    array, missing = np.asarray(masked), np.ma.getmask(masked)
    if array.dtype.kind not in "biuf":
        return array, np.False_
    if isinstance(given, (np.ndarray, np.generic, int, float)):
        return array, missing
    # It comes from a file, and may not have been decoded.
    neutral = {"scale_factor": 1, "add_offset": 0}
    packing = [name for name in neutral if _attribute(given, name) not in (None, neutral[name])]
    # Only netCDF4 and SciPy keep these attributes on a variable that they have unpacked.
    unpacks = getattr(given, "maskandscale", getattr(given, "scale", False))
    if packing and (isinstance(getattr(given, "attrs", 0), Mapping) or not unpacks):
        raise ValueError(f"came packed, with a {packing[0]} that was not applied. Decode it first")
    if packing and not getattr(given, "mask", True):
        raise ValueError("came unpacked without its mask, which hides its fill value. Turn that on")
    if packing:  # its fill values are those of the packed numbers
        return array, missing
    fills = _attribute(given, "_FillValue"), _attribute(given, "missing_value"), NETCDF_FILL
    if array.dtype.kind == "i" and "true" in str(_attribute(given, "_Unsigned")).lower():
        missing = missing | holds(array, fills)
        array = array.astype(f"u{array.itemsize}")
    return array, missing | holds(array, fills)


def holds(array: npt.NDArray[Any], fills: Iterable[Any]) -> npt.NDArray[np.bool_]:
    """Where it has one of `fills`, each of which may be a number, several, their text or None.

    The array or the attribute may have been a float32, which holds a number such as 1e20 rounded.
    """
    found = np.zeros(array.shape, bool)
    for fill in (one for some in fills if some is not None for one in np.ravel(some)):
        with contextlib.suppress(ValueError, TypeError), np.errstate(over="ignore"):
            if array.dtype.kind != "f":
                found |= array == (float(fill) if fill.dtype.kind in "SUO" else fill)
                continue
            meant = float(str(fill)) if fill.dtype.kind == "f" else float(fill)
            for number in {float(fill), meant, float(np.float32(meant))}:
                if np.isinf(rounded := array.dtype.type(number)) == np.isinf(meant):
                    found |= array == rounded
    return found


def _attribute(variable: Any, name: str) -> Any:
    """xarray and h5py keep a variable's attributes in a mapping; netCDF4 and SciPy, on itself."""
    attributes = getattr(variable, "attrs", None)
    return (
        attributes.get(name) if isinstance(attributes, Mapping) else getattr(variable, name, None)
    )


def _rounded(array: npt.NDArray[Any], floats: npt.NDArray[Any]) -> Any:
    """Only 64-bit integers and long doubles have more digits than a float64."""
    if array.dtype.itemsize < (9 if array.dtype.kind == "f" else 8):
        return np.False_
    with np.errstate(all="ignore"):
        return (floats.astype(array.dtype) != array) & ~np.isnan(floats)
