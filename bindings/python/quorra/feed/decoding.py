"""The conventions by which an array in NetCDF or HDF5 is packed, and says where it has no value."""

from __future__ import annotations

import functools
import math
import operator
import re
from pathlib import PurePosixPath
from typing import Any, Callable, Iterable, Iterator, NamedTuple

import numpy as np

from quorra._arrays import NETCDF_FILL, holds

# In lower case, and with only their letters.
_FILL_NAMES = re.compile(
    "(code)?(fill|missing|invalid|undef|dry|null)val(ue)?s?|nodata(val|value)?s?|undef"
)
_PACKING = {"scalefactor": "scale_factor", "addoffset": "add_offset"}
_OTHER_SCALES = "scale", "gain", "slope", "scaling", "scalingfactor", "multiplier"
_OTHER_OFFSETS = "offset", "intercept", "bias"


def _letters(name: str) -> str:
    return re.sub("[^a-z]", "", name.lower())


def is_fill(name: str) -> bool:
    return bool(_FILL_NAMES.fullmatch(_letters(name)))


def group_attributes_of_hdf5(file: Any, array: Variable) -> Iterator[dict[str, Any]]:
    """Of its group, and then of each above that."""
    for name in map(str, PurePosixPath(array.stored.name).parents):
        yield attributes_of_hdf5(file.get(name, file))


def attributes_of_hdf5(owner: Any) -> dict[str, Any]:
    attributes = {}
    for name in owner.attrs:
        try:
            attributes[name] = owner.attrs[name]
        except (OSError, TypeError):  # a type that h5py lacks, which is no number or text
            continue
    return {name: it for name, it in attributes.items() if np.shape(it) is not None}  # or empty


def _text(word: Any) -> str:
    try:
        return word.decode() if isinstance(word, bytes) else str(word)
    except UnicodeDecodeError:  # a string of fixed length does not say how it is encoded
        return str(word, "latin-1")


class Variable(NamedTuple):
    """`stored` gives the numbers as the file has them. Those never written are `unwritten`."""

    name: str
    stored: Any
    attributes: dict[str, Any]
    unwritten: Any = None
    axes: tuple[str, ...] = ()  # their names, which may be empty
    group: str = "/"

    @classmethod
    def of_hdf5(cls, dataset: Any) -> Variable:
        attributes, path = attributes_of_hdf5(dataset), PurePosixPath(dataset.name)
        axes = [""] * len(dataset.shape or ())
        if attributes.keys() & {"DIMENSION_LIST", "DIMENSION_LABELS"}:
            axes = [PurePosixPath(one[0].name).name if one else one.label for one in dataset.dims]
        elif len(axes) == 1 and "_Netcdf4Dimid" in attributes:
            axes = [path.name]  # NetCDF does not attach a coordinate to itself
        # Where a writer has chosen none, HDF5 fills with 0, which cannot be told from data.
        is_number = dataset.dtype.kind in "iuf" and dataset.dtype.itemsize > 1
        unwritten = dataset.fillvalue if is_number else None
        return cls(path.name, dataset, attributes, unwritten or None, (*axes,), str(path.parent))

    @classmethod
    def of_netcdf(cls, variable: Any) -> Variable:
        import netCDF4

        variable.set_auto_maskandscale(False)
        variable.set_auto_chartostring(False)
        attributes = {name: variable.getncattr(name) for name in variable.ncattrs()}
        kind = np.dtype(variable.dtype)
        has_default = "_FillValue" not in attributes and kind.itemsize > 1
        unwritten = netCDF4.default_fillvals.get(kind.str[1:]) if has_default else None
        where = variable.dimensions, variable.group().path
        return cls(variable.name, variable, attributes, unwritten, *where)

    @property
    def size(self) -> int:
        return 0 if self.stored.shape is None else math.prod(self.stored.shape)

    @property
    def kind(self) -> str:
        return np.dtype(self.stored.dtype).kind

    @property
    def is_numeric(self) -> bool:
        return self.kind in "iuf"

    @property
    def is_characters(self) -> bool:
        return np.dtype(self.stored.dtype) == "S1" and bool(self.stored.shape)

    @property
    def members(self) -> tuple[str, ...]:
        """Of a compound type."""
        return np.dtype(self.stored.dtype).names or ()

    def words(self, attribute: str) -> list[str]:
        return [_text(one).strip(" \0") for one in np.ravel(self.attributes.get(attribute, ""))]

    def text(self, attribute: str) -> str:
        return " ".join(self.words(attribute)).strip()

    def units(self) -> str:
        named = (name for name in self.attributes if name.lower() in ("units", "unit"))
        return self.text(next(named, "units"))

    def texts(self) -> list[str]:
        words = np.asarray(self.stored[...])
        if self.is_characters:
            words = np.ascontiguousarray(words).view(f"S{words.shape[-1]}")
        return [_text(one).strip(" \0") for one in words.ravel()]

    def numbers(self, index: Any = ...) -> Any:
        """With NaN where it has no value, and a longitude or latitude in degrees. None if text."""
        if not self.is_numeric:
            return None
        values = np.ma.filled(self.read(index).astype(float), np.nan)
        is_on_globe = re.search("(?i)lon|lat", f"{self.name} {self.text('standard_name')}")
        is_in_radians = is_on_globe and re.match(r"(?i)rad(ians?)?(\b|_)", self.units())
        return np.degrees(values) if is_in_radians else values

    def read(self, index: Any = ..., fill_value: float | None = None) -> Any:
        """Unpacked, and masked where it has no value. `fill_value` is a further one."""
        values = np.asarray(self.stored[index])
        if values.dtype.kind not in "iuf":
            return values
        values = values.astype(values.dtype.newbyteorder("="), copy=False)
        own = [*self.fills().values()]
        packing = self._packing()
        # Packed values use every integer, apart from those that the array sets aside itself.
        may_be_data = packing and values.dtype.kind != "f" and own
        fills = [self.unwritten, NETCDF_FILL, *own, None if may_be_data else fill_value]
        missing = holds(values, fills)
        signed = values.dtype
        if signed.kind == "i" and self.text("_Unsigned").lower() == "true":
            values = values.view(f"u{signed.itemsize}")
            missing |= holds(values, fills)
        unpacked = values
        if (scale := self._numbers(packing.get("scale_factor", ""))).size:
            unpacked = unpacked.astype(np.result_type(values.dtype, scale, "f4")) * scale[0]
        if (offset := self._numbers(packing.get("add_offset", ""))).size:
            unpacked = unpacked.astype(np.result_type(unpacked.dtype, offset, "f4")) + offset[0]
        both = self._numbers("valid_range")
        lowest = both[:1] if both.size == 2 else self._numbers("valid_min")
        highest = both[1:] if both.size == 2 else self._numbers("valid_max")
        for limits, beyond in (lowest, operator.lt), (highest, operator.gt):
            for limit in limits.view(values.dtype) if limits.dtype == signed else limits:
                # Some writers give the limits of packed integers unpacked.
                compared = unpacked if limit.dtype.kind == "f" != values.dtype.kind else values
                with np.errstate(over="ignore"):
                    rounded = compared.dtype.type(limit) if compared.dtype.kind == "f" else limit
                missing |= beyond(compared, rounded) & np.isfinite(compared)  # or it has diverged
        return np.ma.array(unpacked, mask=missing) if missing.any() else np.asarray(unpacked)

    def rounding(self) -> float:
        """The step between two of its values, if it says that they are packed or rounded."""
        scale = self._numbers(self._packing().get("scale_factor", ""))
        if scale.size and np.dtype(self.stored.dtype).kind in "iu":
            return abs(float(scale[0]))
        return max(
            (10.0 ** -float(it) for it in self._numbers("least_significant_digit")), default=0
        )

    def fills(self) -> dict[str, Any]:
        """The attributes that give a value for none."""
        named = self.attributes.items()
        return {name: value for name, value in named if is_fill(name)}

    def _packing(self) -> dict[str, str]:
        """How it spells CF's attributes. Raises ValueError if it is packed in another way."""
        spelt = {_letters(name): name for name in self.attributes}
        found = {usual: spelt[name] for name, usual in _PACKING.items() if name in spelt}
        others = {spelt[one]: ("scale_factor", 1) for one in _OTHER_SCALES if one in spelt}
        if others or found:  # alone, an offset may be that of an index
            others |= {spelt[one]: ("add_offset", 0) for one in _OTHER_OFFSETS if one in spelt}
        for name, (usual, neutral) in others.items():
            number = np.ravel(self.attributes[name])
            has_effect = number.dtype.kind in "iuf" and any(number != neutral)
            if self.kind in "iu" and usual not in found and has_effect:
                raise ValueError(
                    f"'{self.name}' holds whole numbers, and has the attribute {name} = "
                    f"{number[0]:g}, which may apply either way.\n  Give it the attribute "
                    f"{usual}: a value is its number times scale_factor, plus add_offset."
                )
        return found

    def _numbers(self, attribute: str) -> Any:
        """Raises ValueError if it is text, and not that of numbers."""
        numbers = np.ravel(self.attributes.get(attribute, []))
        if numbers.dtype.kind in "iuf":
            return numbers
        return np.array(self.text(attribute).replace(",", " ").split(), float)


class Surroundings:
    """All that a file has beside an array.

    Attributes:
        near: the variables in its group, and then in each above that.
        named: those that its attribute `coordinates` names.
        attributes: of its groups.
        find: gives the variable that the array means by a name, if there is one.
    """

    def __init__(
        self,
        array: Variable,
        near: Iterable[Variable],
        far: Callable[[], Iterable[Variable]],
        attributes: dict[str, Any],
        find: Callable[[str], Variable | None],
    ) -> None:
        self.array, self.attributes, self.find = array, attributes, find
        self.near = [one for one in near if (one.group, one.name) != (array.group, array.name)]
        self.named = [*filter(None, map(find, array.text("coordinates").split()))]
        self._far = functools.cache(lambda: [one for one in far() if not self.is_near(one)])

    def is_near(self, other: Variable) -> bool:
        return PurePosixPath(self.array.group).is_relative_to(other.group)

    def closest_first(self) -> list[Variable]:
        """With those in other groups too, by how many names their paths share with the array's."""
        own = set(self.array.group.split("/"))
        return self.near + sorted(self._far(), key=lambda one: -len(own & {*one.group.split("/")}))

    def as_variable(self) -> Variable:
        """One that has the groups' attributes."""
        return Variable("", None, self.attributes)

    def fills(self) -> dict[str, Any]:
        """Those of its groups: attributes, or single numbers, which a subgroup may hold."""
        found = self.as_variable().fills()
        for one in self.closest_first():
            if is_fill(one.name) and one.is_numeric and one.size == 1:
                is_below = str(PurePosixPath(one.group).parent) == self.array.group != "/"
                if self.is_near(one) or is_below:
                    found.setdefault(one.name, np.asarray(one.stored[...]))
        return found

    def holders(self) -> list[Variable]:
        """Those whose attributes may place a raster, with the array's grid mapping early on."""
        mapping = self.find(self.array.text("grid_mapping").partition(":")[0])
        scalars = (one for one in [*self.named, *self.near] if one.size == 1)
        return [*filter(None, [self.array, mapping, self.as_variable(), *scalars])]

    def is_sww(self) -> bool:
        return any("number_of_volumes" in one.axes for one in (self.array, *self.near))
