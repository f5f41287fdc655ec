"""An unchanged interFoam streams through the function object."""

import functools
import shutil
from pathlib import Path

import numpy as np
import pytest

import quorra
from support.cluster import ROOT, Cluster
from support.open_bugs import is_open
from support.openfoam import (
    dam_break,
    edit_controls,
    keep_own_output,
    last_case,
    own_output,
    time_directories,
)
from support.solvers import assert_maps_hold_exactly, attempts_at

# The first test to run fetches OpenFOAM's headers and builds the function object.
pytestmark = pytest.mark.timeout(900)


def test_serial_and_decomposed_runs_give_the_maps_of_their_own_output(tmp_path: Path):
    solve = 'exec ./solve "$( ((QUORRA_RUN == 1)) && echo parallel)"'
    changes = {"steps": 4, "runs": {"count": 3, "command": ["bash", "-c", solve]}}
    with dam_break(tmp_path, changes) as cluster:
        keep_own_output(tmp_path / "case")
        edit_controls(tmp_path / "case", r"endTime +1;", "endTime 0.2;")
        cluster.run()
        assert (last_case(cluster, 1) / "processor3").exists()
        assert_maps_hold_exactly(cluster.up(), range(3), functools.partial(own_output, cluster))


def test_output_times_may_be_uneven_and_a_field_may_have_fewer(tmp_path: Path):
    with dam_break(tmp_path, {"steps": 2, "runs": {"count": 1}}) as cluster:
        cluster.study["fields"]["wall_shear"]["steps"] = 1
        cluster.study["time"] = {"times": [0.05, 0.2]}
        cluster.revise({})
        keep_own_output(tmp_path / "case")
        edit_controls(tmp_path / "case", r"endTime +1;", "endTime 0.2;")
        edit_controls(tmp_path / "case", r"quorra;", "quorra; times (0.05 0.2);")
        cluster.run()
        maps = quorra.open(cluster.dir)
        written = functools.partial(own_output, cluster, 0)
        expected = np.array([written("wall_pressure", 0), written("wall_pressure", 3)], "f4")
        np.testing.assert_array_equal(maps["wall_pressure_max"], expected)
        np.testing.assert_array_equal(maps["wall_shear_max"], written("wall_shear", 3).astype("f4"))


def test_steady_runs_count_whenever_they_converge_and_only_then(tmp_path: Path):
    solve = """cd case && blockMesh >log
        ((QUORRA_RUN == 1)) && sed -i s/1e-3/1e-4/g system/fvSolution
        ((QUORRA_RUN == 2)) && sed -i 's/endTime 5000/endTime 5/' system/controlDict
        ((QUORRA_RUN == 1)) || exec simpleFoam
        decomposePar >>log
        exec mpirun -n 4 --oversubscribe --bind-to none simpleFoam -parallel"""
    runs = {"count": 3, "max_attempts": 1, "stop_early": False, "command": ["bash", "-c", solve]}
    fields = {"speed": {}, "wall_shear": {"place": "walls"}}
    with dam_break(tmp_path, {"steps": 1, "fields": fields, "runs": runs}) as cluster:
        shutil.copytree(ROOT / "tests/data/steady", tmp_path / "case", dirs_exist_ok=True)
        found = endings(cluster)
        assert found[:2] == ["", ""] and "had not converged by its endTime, 5" in found[2]
        assert_maps_hold_exactly(cluster, [0, 1], functools.partial(own_output, cluster))
        ends = {time_directories(last_case(cluster, run))[0].name for run in (0, 1)}
        assert len(ends) == 2


def sending(field: str, *makers: str) -> str:
    library = 'libs ("libfieldFunctionObjects.so");'
    made = " ".join(f"m{at} {{ {library} type {one}; }}" for at, one in enumerate(makers))
    edits = controls("alpha.water;", f"{field};"), controls("^    quorra$", f"{made} quorra")
    return " && ".join([*edits, "interFoam"])


def test_a_field_is_out_of_date_if_what_it_is_made_from_is(tmp_path: Path):
    size = "mag; field vorticity"
    seldom = "vorticity; executeControl timeStep; executeInterval 7; writeControl none"
    near = "nearWallFields; fields ((p pNear)); patches (walls); distance 0.02"
    expected = {
        sending("pNear", near): "",
        sending("pNear", near + "; timeEnd 0.02"): "pNear has not been computed",
        sending("mag(vorticity)", "vorticity", size): "",
        sending("mag(U)", "mag; field U"): "",
        sending("mag(U)", "mag; field U", "limitFields; fields (U); limit max; max 1e9"): "",
        sending("mag(vorticity)", seldom, size): "vorticity has not been computed",
        sending("spin", size + "; result spin", "vorticity"): "spin was made before vorticity",
    }
    with short_study(tmp_path, list(expected)) as cluster:
        found = endings(cluster)
    for reason, complaint in zip(found, expected.values()):
        assert complaint in reason if complaint else not reason


@is_open("a field that is made in a constructor is taken for the solver's")
def test_so_is_one_that_a_function_object_made_as_it_was_constructed(tmp_path: Path) -> None:
    maker = "stabilityBlendingFactor; field U; result blend; switchCo true; Co1 0; Co2 1"
    for other in "NonOrtho", "GradCc", "Residuals", "FaceWeight", "Skewness":
        maker += f"; switch{other} false"
    runs = [sending("blendedIndicatorU", maker + end) for end in ("", "; timeEnd 0.02")]
    with short_study(tmp_path, runs) as cluster:
        fresh, stale = endings(cluster)
    assert fresh == "" and "has not been computed" in stale, (fresh, stale)


def test_example_writes_no_time_directories(tmp_path: Path):
    with dam_break(tmp_path, {"runs": {"count": 1}}) as cluster:
        cluster.run()
        assert (cluster.dir / "maps.nc").exists()
        assert time_directories(last_case(cluster, 0)) == []


def short_study(home: Path, runs: list[str]) -> Cluster:
    """Each of `runs` is the shell commands that follow the making of its mesh and fields."""
    script = 'cd case && blockMesh >log && setFields >>log && eval "${@:QUORRA_RUN+1:1}"'
    command = ["bash", "-c", script, "solve", *runs]
    limits = {"count": len(runs), "max_attempts": 1, "concurrency": 3, "stop_early": False}
    cluster = dam_break(home, {"steps": 2, "runs": {"command": command, **limits}})
    edit_controls(home / "case", r"endTime +1;", "endTime 0.1;")
    return cluster


def endings(cluster: Cluster) -> list[str]:
    """Runs the study, and returns why each run failed, or "" if it counts."""
    result = cluster.run(check=False)
    cluster.up()
    last = [attempts_at(cluster, run)[-1] for run in range(cluster.study["runs"]["count"])]
    reasons = ["" if attempt["state"] == "committed" else attempt["reason"] for attempt in last]
    assert (result.returncode != 0) == any(reasons)
    for reason in reasons:
        assert reason.partition("\n")[0] in result.stdout + result.stderr
    return reasons


def controls(old: str, new: str) -> str:
    return f"sed -i 's/{old}/{new}/' system/controlDict"


def test_a_time_before_the_end_that_was_missed_is_not_filled_in(tmp_path: Path) -> None:
    runs = [f"{controls('^endTime.*', f'endTime {end};')} && interFoam" for end in (0.1, 0.14)]
    with short_study(tmp_path, runs) as cluster:
        for field in cluster.study["fields"].values():
            field |= {} if "derive" in field else {"after_end": 0}
        cluster.study["time"] = {"times": [0.05, 0.12]}
        cluster.revise({})
        short, missed = endings(cluster)
    assert short == "" and "is due at time 0.12" in missed


RENUMBER = "renumberMesh -overwrite"
DECOMPOSE = "decomposePar"
IN_PARALLEL = "mpirun -n 4 --oversubscribe --bind-to none %s -parallel"


def test_only_runs_on_the_studys_mesh_count_however_it_is_stored_or_shared(tmp_path: Path):
    as_binary = controls("^deltaT", "writeFormat binary; deltaT")
    six_digits = "foamFormatConvert -constant"
    same = [
        "interFoam",
        f"{as_binary} && blockMesh && interFoam",
        f"{six_digits} && interFoam",
        f"{DECOMPOSE} && {IN_PARALLEL % RENUMBER} && {IN_PARALLEL % 'interFoam'}",
    ]
    others = [
        f"{RENUMBER} && interFoam",
        f"{RENUMBER} && {DECOMPOSE} && {IN_PARALLEL % 'interFoam'}",
        "transformPoints -scale '(1.1 1 1)' && interFoam",
    ]
    unchecked = f"{controls('quorra;', 'quorra; compareMesh no;')} && {others[-1]}"
    with short_study(tmp_path, [*same, unchecked, *others]) as cluster:
        found = endings(cluster)
    assert found[: -len(others)] == [""] * (len(same) + 1)
    assert all("its mesh is not the study's" in reason for reason in found[-len(others) :]), found


def test_without_a_mesh_file_a_renumbered_run_cannot_join_the_others(tmp_path: Path):
    with short_study(tmp_path, ["interFoam", f"{RENUMBER} && interFoam"]) as cluster:
        cluster.study = {key: value for key, value in cluster.study.items() if key != "mesh"}
        cluster.revise({"runs": {"concurrency": 1}})
        counted, refused = sorted(endings(cluster))
    assert counted == "" and "its mesh is not that of run" in refused


def test_field_that_cannot_be_sent_stops_the_solver_and_is_reported(tmp_path: Path):
    def sending(field: str, made_by: str = "", after: bool = False, solver: str = "interFoam"):
        edits = [controls("alpha.water;", f"{field};")]
        if made_by:
            maker = f'maker {{ libs ("libfieldFunctionObjects.so"); type {made_by}; }}'
            place = ("^}$", maker + " }") if after else ("^    quorra$", maker + " quorra")
            edits.append(controls(*place))
        return " && ".join([*edits, solver])

    decomposed = f"{DECOMPOSE} && {IN_PARALLEL % 'interFoam'}"
    never = "executeControl writeTime; writeControl writeTime"
    only_boundary = "wallShearStress has values only on the boundary"
    expected = {
        sending("alpha.watre"): "no scalar or vector field called alpha.watre",
        sending("wallShearStress mag"): only_boundary,
        sending("wallShearStress x", solver=decomposed): only_boundary,
        sending("phi"): "phi is a surfaceScalarField",
        sending("p mag"): "p is a scalar",
        sending("U x y"): "is not a field of the solver's",
        sending("vorticity z", "vorticity", after=True): "vorticity has not been computed for time",
        sending("vorticity z", "vorticity"): "",
        sending("yPlus", f"yPlus; {never}"): "yPlus has not been computed",
        sending("UMean x", "fieldAverage; fields (U {mean on; prime2Mean off; base time;})"): "",
        sending("U z"): "",
    }
    with short_study(tmp_path, list(expected)) as cluster:
        found = endings(cluster)
    for reason, complaint in zip(found, expected.values()):
        assert complaint in reason if complaint else not reason


def test_controls_that_lack_one_of_the_studys_fields_stop_the_solver(tmp_path: Path) -> None:
    with short_study(tmp_path, [controls("^ *speed .*", "") + " && interFoam"]) as cluster:
        cluster.study["fields"]["speed"] |= {"after_end": 0, "steps": 1}
        cluster.revise({})
        assert "controlDict has no entry for speed" in endings(cluster)[0]


def test_only_a_constant_passes_for_one(tmp_path: Path) -> None:
    seldom = controls("quorra;", "quorra; executeControl adjustableRunTime; executeInterval 0.1;")
    seldom += " && " + controls("writeInterval *0.05;", "writeInterval 0.1;") + " && "
    bed = "sed s/alpha.water/bed/ 0/alpha.water >0/bed && "
    bed += sending("bed", "readFields; fields (bed)")
    runs = [
        seldom + sending("vorticity mag", "vorticity; executeInterval 13; writeControl none"),
        sending("vorticity mag", "vorticity; timeEnd 0.0013"),
        bed,
        seldom + bed,
    ]
    with short_study(tmp_path, runs) as cluster:
        cluster.study["time"] = {"start": 0.1, "step": 0.1}
        cluster.revise({"steps": 1})
        found = endings(cluster)
    assert ["has not been computed" in one or one for one in found] == [True, True, "", ""]
