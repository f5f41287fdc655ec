"""The conventions by which an array in NetCDF or HDF5 is packed, and says where it has no value."""

from __future__ import annotations

import math
import operator
from typing import Any, NamedTuple

import numpy as np

from quorra._arrays import NETCDF_FILL, holds

# In lower case, and without underscores.
_FILL_NAMES = "fillvalue", "missingvalue", "codemissingvalue", "nodata", "nodatavalue"


class Variable(NamedTuple):
    """`stored` gives the numbers as the file has them. Those never written are `unwritten`."""

    name: str
    stored: Any
    attributes: dict[str, Any]
    unwritten: Any = None

    @classmethod
    def of_hdf5(cls, dataset: Any) -> Variable:
        attributes = {}
        for name in dataset.attrs:
            try:
                attributes[name] = dataset.attrs[name]
            except (OSError, TypeError):  # a type that h5py lacks, which is no number or text
                continue
        # Where a writer has chosen none, HDF5 fills with 0, which cannot be told from data.
        is_number = dataset.dtype.kind in "iuf" and dataset.dtype.itemsize > 1
        unwritten = dataset.fillvalue if is_number else None
        return cls(dataset.name.rpartition("/")[2], dataset, attributes, unwritten or None)

    @classmethod
    def of_netcdf(cls, variable: Any) -> Variable:
        import netCDF4

        variable.set_auto_maskandscale(False)
        attributes = {name: variable.getncattr(name) for name in variable.ncattrs()}
        kind = np.dtype(variable.dtype)
        has_default = "_FillValue" not in attributes and kind.itemsize > 1
        unwritten = netCDF4.default_fillvals.get(kind.str[1:]) if has_default else None
        return cls(variable.name, variable, attributes, unwritten)

    @property
    def size(self) -> int:
        return 0 if self.stored.shape is None else math.prod(self.stored.shape)

    def text(self, attribute: str) -> str:
        parts = np.ravel(self.attributes.get(attribute, ""))
        words = (one.decode("latin-1") if isinstance(one, bytes) else str(one) for one in parts)
        return " ".join(words).strip(" \0")

    def read(self, index: Any = ..., fill_value: float | None = None) -> Any:
        """Unpacked, and masked where it has no value. `fill_value` is a further one."""
        values = np.asarray(self.stored[index])
        if values.dtype.kind not in "iuf":
            return values
        values = values.astype(values.dtype.newbyteorder("="), copy=False)
        own = [
            value
            for name, value in self.attributes.items()
            if name.lower().replace("_", "") in _FILL_NAMES
        ]
        # Packed values use every integer, apart from those that the array sets aside itself.
        is_packed = "scale_factor" in self.attributes or "add_offset" in self.attributes
        may_be_data = is_packed and values.dtype.kind != "f" and own
        fills = [self.unwritten, NETCDF_FILL, *own, None if may_be_data else fill_value]
        missing = holds(values, fills)
        signed = values.dtype
        if signed.kind == "i" and self.text("_Unsigned").lower() == "true":
            values = values.view(f"u{signed.itemsize}")
            missing |= holds(values, fills)
        unpacked = values
        if (scale := self._numbers("scale_factor")).size:
            unpacked = unpacked.astype(np.result_type(values.dtype, scale, "f4")) * scale[0]
        if (offset := self._numbers("add_offset")).size:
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
                missing |= beyond(compared, rounded)
        return np.ma.array(unpacked, mask=missing) if missing.any() else np.asarray(unpacked)

    def _numbers(self, attribute: str) -> Any:
        """Raises ValueError if it is text, and not that of numbers."""
        numbers = np.ravel(self.attributes.get(attribute, []))
        if numbers.dtype.kind in "iuf":
            return numbers
        return np.array(self.text(attribute).replace(",", " ").split(), float)
