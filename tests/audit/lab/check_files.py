"""Holds an export, and the report, against the record that a Checker of check.py has read."""

import re
from pathlib import Path
from typing import Any

import numpy as np

from audit.lab.exact import weighted


def _check_report(checker: Any, file: Any) -> None:
    """The worst bounds that `quorra run` wrote last are no better than the file's."""
    said = " ".join((checker.home / "run.log").read_text().split())
    worst = said.rpartition("The worst cells are certified to within")[2]
    written = re.findall(r"([\d.]+) at p\d+", worst)[:5]
    checker.need(len(written) == 5, "D83 bounds as written", "the report has none")
    for field in checker.study["fields"]:
        bounds = file[f"{field}_rank_error"][:].reshape(checker.scenarios, 5, -1).max((0, 2))
        for points, bound in zip(written, bounds):
            checker.need(100 * bound <= float(points) + 1e-5, "D83 bounds as written", worst[:300])


def _check_other_variables(
    checker: Any, read: Any, field: str, scenario: int, head: dict[str, Any], values: Any, what: str
) -> None:
    """Those of a file, for one scenario, that are exact."""
    spec, query = checker.study["fields"][field], {"scenario": f"s{scenario}"}
    exact = {"_min": ["min"], "_max": ["max"]}
    if "keep_values" in spec and checker.study.get("thresholds"):
        exact["_exceedance"] = ["exceed:0.5"]
    if "keep_values" in spec and checker.weights:
        exact |= {"_level": ["level:10"], "_level_upper": ["level:10"], "_rate": ["rate:0.5"]}
    if "compare_with" in spec:
        exact["_change"] = ["p1", "p5", "p50", "p95", "p99"]
    for suffix, names in exact.items():
        paired = {"compare_with": "s0"} if suffix == "_change" else {}
        taken, rates, missing = checker.sample(field, query | paired, head, values)
        rates = np.ones(len(taken)) if rates is None else rates
        slack = 1e-5 * (suffix in ("_exceedance", "_rate"))
        for name, shown in zip(names, np.split(read(field + suffix), checker.scenarios)[scenario]):
            beyond = missing * suffix.endswith("upper")
            wanted = weighted(name, taken, rates, beyond) if len(taken) else np.nan
            checker.need(np.isclose(shown, wanted, slack, 0, True), "D58 files", (suffix, what))


def check_file(checker: Any, path: Any) -> None:
    import netCDF4

    with netCDF4.Dataset(path) as file:
        file.set_auto_mask(False)
        runs = len(checker.manifest) if path == checker.file else len(file["run"])
        ids, as_counted = file["run"][:], np.argsort(file["run_order"][:])
        in_order = list(ids[as_counted]) == checker.manifest[:runs] and list(ids) == sorted(ids)
        checker.need(in_order, "D58 files", f"the runs of {path}")
        if path == checker.file and checker.study.get("error"):
            _check_report(checker, file)
        owed = int(Path(path).stem.partition("-after-")[2] or 0)
        checker.need(runs >= owed, "D8 never stale", path)
        given = [checker.inflows[run // checker.scenarios] for run in checker.manifest[:runs]]
        checker.need(
            list(file["parameter_inflow"][:][as_counted]) == given, "D72 the ledger's table", path
        )
        cells = np.arange(0, checker.study["cells"], checker.study["cells"] // 1000 + 1)
        for field, spec in checker.study["fields"].items():
            values = checker.truth(field, runs, None, cells)

            def read(name):
                return file[name][:][..., cells].reshape(-1, *values.shape[1:])

            planes = [read(field + suffix) for suffix in ("", "_lower", "_upper", "_rank_error")]
            names, what = [f"p{p:.0f}" for p in file["percentile"][:]], f"{field} in {path}"
            head = {"withdrawn": list(file.variables.get("withdrawn_run", [])[:])}
            if checker.weights and path == checker.file:
                last = checker.weights[-1]["withdrawn"]
                checker.need(head["withdrawn"] == last, "D93 no earlier weights", what)
            for number, maps in enumerate(np.split(np.stack(planes, 1), checker.scenarios)):
                sample = checker.sample(field, {"scenario": f"s{number}"}, head, values)
                _check_other_variables(checker, read, field, number, head, values, what)
                if sample[1] is not None:
                    checker.check_weighted(names, maps, sample, what)
                    continue
                checker.check_statistics(names, maps, sample[0], what)
                if spec.get("keep_values"):
                    checker.check_exact(field, names, maps, sample[0], what)
            if spec.get("keep_values"):
                checker.need(
                    np.array_equal(
                        read(f"{field}_values")[as_counted], checker.kept(field, head, values), True
                    ),
                    "D34 kept values",
                    f"{field} in {path}",
                )
        checker.counts["files"] += 1
