"""Decodes the answers of docs/reference/http-api.md. What is malformed or out of range raises
QuorraError."""

from __future__ import annotations

import json
import math
import sys
from typing import Any, Callable

import numpy as np
from numpy.typing import NDArray

from quorra.errors import QuorraError

_MOST_RUNS = 100_000_000  # as in src/study/run_limit.h
_MOST_STEPS = 1_000_000
_MOST_CELLS = 1 << 40

Test = Callable[[Any], bool]


def _whole(least: int, most: int) -> Test:
    return lambda value: type(value) is int and least <= value <= most


def _real(least: float = -sys.float_info.max, most: float = sys.float_info.max) -> Test:
    return lambda value: type(value) in (int, float) and least <= value <= most


def _text(value: Any) -> bool:
    return isinstance(value, str)


def _name(value: Any) -> bool:
    return _text(value) and value.isascii() and f"_{value}".isidentifier()


def _one_of(*choices: Any) -> Test:
    return lambda value: value in choices


def _optional(test: Test) -> Test:
    return lambda value: value is None or test(value)


def _list(test: Test) -> Test:
    return lambda value: isinstance(value, list) and all(map(test, value))


def _object(**tests: Test) -> Test:
    """Other members are let through, because the API may add some."""
    return lambda value: isinstance(value, dict) and all(
        name in value and test(value[name]) for name, test in tests.items()
    )


def value_shape(place: Any) -> list[int]:
    """How many values a grid has along each axis; empty for any other mesh."""
    return [cells + (place["at"] == "nodes") for cells in place["grid_shape"]]


def _place(place: Any) -> bool:
    return _object(
        cells=_whole(1, _MOST_CELLS),
        at=_one_of("cells", "nodes"),
        mesh=_one_of("grid", "unstructured", None),
        grid_shape=_list(_whole(1, _MOST_CELLS)),
        mesh_units=_text,
        crs_wkt=_text,
        standard_names=_list(_text),
    )(place) and (not place["grid_shape"] or math.prod(value_shape(place)) == place["cells"])


def _stepped(owner: Any) -> bool:
    """The study, or a field."""
    even = _object(start=_real(), step=_real(), units=_text)
    uneven = _object(step=_one_of(None), times=_list(_real()), units=_text)
    return _object(
        steps=_whole(1, _MOST_STEPS),
        time=_optional(
            lambda time: even(time) or uneven(time) and len(time["times"]) == owner["steps"]
        ),
        thresholds=_list(_real()),
    )(owner)


def _basis(basis: Any) -> bool:
    return isinstance(basis, dict) and all(map(_text, basis.values()))


def _study(study: Any) -> bool:
    field = _object(
        name=_text,
        units=_text,
        precision=_one_of("float32", "float64"),
        place=lambda name: any(place["name"] == name for place in study["places"]),
        derived=_optional(_object()),
        sampling_error=_one_of(True, False),
        moments=_one_of(True, False),
        sensitivity=_list(_text),
        keep_values=_one_of(True, False),
        low_is_worse=_one_of(True, False),
        compare_with=_optional(_text),
        tolerance=_optional(_real(0)),
        absolute_error=_optional(_real(0)),
        relative_error=_optional(_real(0)),
        gauges=_list(_whole(0, _MOST_CELLS)),
        gauge_names=_list(_text),
    )
    return (
        _object(
            name=_text,
            study_id=_text,
            basis=_basis,
            percentiles=_list(_real(0, 100)),
            places=_list(lambda place: _place(place) and _text(place.get("name"))),
            fields=_list(lambda one: field(one) and _stepped(one)),
            gauges=_list(_whole(0, _MOST_CELLS)),
            gauge_names=_list(_text),
            estimator=_text,
            error_statement=_text,
            parameters=_list(_text),
            scenarios=_list(_text),
            parameter_types=_list(_one_of("whole", "real", "text")),
        )(study)
        and _place(study)
        and _stepped(study)
    )


def _snapshot(snapshot: Any) -> bool:
    return _object(
        epoch=_whole(0, 2**32 - 1),
        runs=_whole(0, _MOST_RUNS),
        manifest_digest=_whole(0, 2**32 - 1),
        epoch_bookmark=_text,
        basis=_basis,
        pin_seconds=_real(0),
        planned_runs=_whole(0, _MOST_RUNS),
        uncounted_runs=_whole(0, _MOST_RUNS),
        uncounted_by_scenario=_list(_whole(0, _MOST_RUNS)),
        failed=_list(_whole(0, _MOST_RUNS - 1)),
        weighting=_object(
            digest=_name,
            sets=_list(_name),
            fields=_list(_text),
            return_periods=_list(_real(0)),
            withdrawn=_list(_whole(0, _MOST_RUNS - 1)),
            statement=_text,
            confidence_warning=_text,
        ),
    )(snapshot)


def _parameter(value: Any, is_real: Test = _real()) -> bool:
    return is_real(value) or _text(value)


def _parameters(row: Any) -> bool:
    return isinstance(row, dict) and all(map(_parameter, row.values()))


def _manifest(part: Any) -> bool:
    columns = part.get("parameters", {})
    return (
        _object(run_ids=_list(_whole(0, _MOST_RUNS - 1)))(part)
        and isinstance(columns, dict)
        and all(
            _list(_parameter)(one) and len(one) == len(part["run_ids"]) for one in columns.values()
        )
    )


def _weights(answer: Any) -> bool:
    totals = [answer.get(name, 0) for name in ("counted_rate", "missing_rate")]
    return _list(_list(_real(0)))([answer.get("run_weight"), totals])


def _node(node: Any) -> bool:
    return isinstance(node, dict) and _text(node.get("url", ""))


_ROUTES: dict[str, Test] = {
    "/v1/accuracy": _object(statement=_text, verdict=_text, outside=_whole(0, 2**63 - 1)),
    "/v1/leader": _object(leading=_one_of(True, False)),
    "/v1/manifest": _manifest,
    "/v1/model": _object(digest=_optional(_text), statement=_text),
    "/v1/runs": _object(
        next=_optional(_whole(0, _MOST_RUNS)),
        runs=_list(_object(run=_whole(0, _MOST_RUNS - 1), parameters=_parameters)),
    ),
    "/v1/snapshot": _snapshot,
    "/v1/status": _object(nodes=_list(_node)),
    "/v1/study": _study,
    "/v1/tolerances": _object(verdict=_text),
    "/v1/weights": _weights,
}


def require(condition: bool, target: str) -> None:
    if not condition:
        raise QuorraError(
            f"the answer to {target.partition('?')[0]} is malformed, or is not what was asked for."
            "\n  It was not used. Check that this package and the servers are of the same version."
        )


def parse(body: bytes) -> dict[str, Any]:
    """The JSON object in `body`; an empty one if there is none."""
    try:
        value = json.loads(body)
    except (ValueError, RecursionError):
        return {}
    return value if isinstance(value, dict) else {}


def read_json(target: str, body: bytes) -> Any:
    answer = parse(body)
    require(_ROUTES.get(target.partition("?")[0], bool)(answer), target)
    return answer


def read_gauge(answer: Any, epoch: int, cell: int, shape: tuple[int, int]) -> NDArray[Any]:
    """The exact percentiles of one gauge, as [percentile, step]."""

    def sized(length: int, test: Test) -> Test:
        return lambda value: _list(test)(value) and len(value) == length

    row = sized(shape[1], lambda value: value in (None, "never") or _real()(value))
    gauge = _object(cell=_one_of(cell), quantiles=sized(shape[0], row))
    require(_object(epoch=_one_of(epoch), gauges=sized(1, gauge))(answer), "/v1/gauges")
    rows = answer["gauges"][0]["quantiles"]
    return np.array([[math.inf if one == "never" else one for one in row] for row in rows], float)


def read_warnings(answer: Any) -> list[str]:
    """Those of a sensitivity map."""
    require(_object(sensitivity_warnings=_list(_text))(answer), "/v1/maps")
    return list(answer["sensitivity_warnings"])


def header_bytes(body: bytes | memoryview) -> int:
    return 4 + int.from_bytes(body[:4], "little")


def _unframe(body: bytes | memoryview) -> tuple[dict[str, Any], memoryview]:
    end = header_bytes(body)
    return parse(bytes(body[4:end])), memoryview(body)[end:]


def read_maps(body: bytes | memoryview, expected: dict[str, Any]) -> NDArray[Any]:
    """The values, if the header has the members of `expected`, among them dtype and shape."""
    header, values = _unframe(body)
    dtype = np.dtype(expected["dtype"])
    require(all(header.get(name) == value for name, value in expected.items()), "/v1/maps")
    require(len(values) == dtype.itemsize * math.prod(expected["shape"]), "/v1/maps")
    return np.frombuffer(values, dtype).reshape(expected["shape"])


def positions_of(place: Any) -> str:
    """Which of an unstructured mesh's arrays says where the values are."""
    return "points" if place["at"] == "nodes" else "centres"


def read_mesh(body: bytes, place: Any) -> tuple[Any, memoryview]:
    """The header and the arrays, if they locate each of the place's cells or nodes."""
    mesh, arrays = _unframe(body)
    if shape := place["grid_shape"]:

        def each_axis(values: Any) -> bool:
            return _list(_real())(values) and len(values) == len(shape)

        test = _object(
            kind=_one_of("grid"),
            shape=lambda value: _list(_whole(1, _MOST_CELLS))(value) and value == shape,
            origin=each_axis,
            spacing=each_axis,
        )
    else:
        count = 3 * place["cells"]
        centres = _object(
            dtype=_one_of("float64"),
            count=_whole(count, count),
            offset=_whole(0, len(arrays) - 8 * count),
        )
        test = _object(
            kind=_one_of("unstructured"),
            arrays=_object(**{positions_of(place): centres}),
        )
    require(test(mesh), "/v1/mesh")
    return mesh, arrays
