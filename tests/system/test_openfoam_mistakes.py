"""OpenFOAM's function object sends only what the study asks for, from runs that ended well."""

import shutil
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import quorra
from support.cluster import ROOT
from support.given_values import counted_runs
from support.openfoam import dam_break, edit_controls, keep_own_output, own_output
from support.solvers import attempts_at
from system.test_openfoam import controls, endings, short_study


def steady_study(home: Path, runs: list[str], must_converge: bool) -> list[int]:
    """The manifest. Each of `runs` is the shell commands that follow the making of the mesh."""
    script = 'cd case && blockMesh >log && eval "${@:QUORRA_RUN+1:1}"'
    limits: dict[str, Any] = {
        "count": len(runs),
        "max_attempts": 1,
        "stop_early": False,
        "concurrency": 2,
    }
    command = ["bash", "-c", script, "solve", *runs]
    changes = {"steps": 1, "fields": {"speed": {}}, "runs": {"command": command, **limits}}
    with dam_break(home, changes) as cluster:
        del cluster.study["places"]
        cluster.revise({})
        shutil.copytree(ROOT / "tests/data/steady", home / "case", dirs_exist_ok=True)
        edit_controls(home / "case", r"shear \{.*?\}", "")
        edit_controls(home / "case", r" wall_shear wallShearStress mag;", "")
        if not must_converge:
            edit_controls(home / "case", "steady yes;", "steady yes; mustConverge no;")
        cluster.run(check=False)
        return sorted(counted_runs(cluster.up()))


@pytest.mark.timeout(900)  # it may build the function object
def test_a_steady_openfoam_run_that_crashed_is_not_counted_by_post_processing(
    tmp_path: Path,
) -> None:
    crash = "sed -i 's/U 0.9/U 5/' system/fvSolution; FOAM_SIGFPE=true simpleFoam && exit"
    runs = ["simpleFoam", crash, f"{crash}; simpleFoam -postProcess"]
    counted = steady_study(tmp_path, runs, must_converge=False)
    assert 0 in counted and 1 not in counted, "the controls"
    assert 2 not in counted, "a run that crashed counts, with its initial conditions"


@pytest.mark.timeout(900)
def test_must_converge_refuses_a_run_that_was_stopped(tmp_path: Path) -> None:
    guard = (
        'guard { type runTimeControl; libs ("libutilityFunctionObjects.so"); conditions '
        "{ diverged { type equationInitialResidual; fields (p); mode maximum; value 1e-9; } } }"
    )
    halt = (
        'halt { type abort; libs ("libutilityFunctionObjects.so"); file "<case>/ABORT"; '
        "action noWriteNow; }"
    )
    never = "sed -i 's/1e-3/1e-30/g' system/fvSolution"
    soon = "(timeout 60 sh -c 'until grep -qs ^Time.=.3 out; do sleep 0.02; done'; touch ABORT) &"
    runs = [
        "simpleFoam",
        f"sed -i 's|^    quorra$|{guard} quorra|' system/controlDict; simpleFoam",
        f"sed -i 's|^    quorra$|{halt} quorra|' system/controlDict; {never}; "
        f"{soon} simpleFoam >out",
    ]
    unjudged = "sed -i s/residualControl/unused/ system/fvSolution"
    unjudged += "; sed -i 's/endTime 5000/endTime 20/' system/controlDict"
    runs += [f"{unjudged}; {line}" for line in runs[:2]]
    counted = steady_study(tmp_path, runs, must_converge=True)
    assert 0 in counted and 3 in counted, "the controls"
    assert counted == [0, 3], "runs that never converged count"


@pytest.mark.timeout(900)
def test_an_openfoam_field_is_sent_at_the_times_that_its_maps_show(tmp_path: Path) -> None:
    changes = {"steps": 4, "runs": {"count": 1, "max_attempts": 1}}
    with dam_break(tmp_path, changes) as cluster:
        cluster.study["fields"]["speed"] |= {"steps": 2, "time": {"times": [0.05, 0.1]}}
        cluster.revise({})
        keep_own_output(tmp_path / "case")
        edit_controls(tmp_path / "case", r"endTime +1;", "endTime 0.2;")
        cluster.run()
        maps = quorra.open(cluster.dir)
        np.testing.assert_allclose(maps["speed_times"], [0.05, 0.1])
        water = [own_output(cluster, 0, "water", step) for step in range(4)]
        np.testing.assert_array_equal(maps["water_max"], water, err_msg="the control")
        at_those_times = np.array([own_output(cluster, 0, "speed", step) for step in (0, 1)], "f4")
        np.testing.assert_array_equal(maps["speed_max"], at_those_times)


@pytest.mark.timeout(900)
def test_only_the_solver_sends_and_only_at_the_studys_times(tmp_path: Path) -> None:
    def controls(old: str, new: str) -> str:
        return f"sed -i 's/{old}/{new}/' system/controlDict"

    longer = controls("^endTime.*", "endTime 0.3;")
    runs = [
        "postProcess && interFoam -postProcess && interFoam && interFoam -postProcess",
        f"{controls('Interval 0.05', 'Interval 0.025')} && interFoam",
        f"{controls('Interval 0.05', 'Interval 0.1')} && {longer} && interFoam",
        f"mv 0 0.1 && {controls('^startTime.*', 'startTime 0.1;')} && {longer} && interFoam",
    ]
    script = 'cd case && blockMesh >log && setFields >>log && eval "${@:QUORRA_RUN+1:1}"'
    command = ["bash", "-c", script, "solve", *runs]
    limits: Any = {"count": len(runs), "max_attempts": 1, "stop_early": False, "concurrency": 2}
    changes: Any = {"steps": 2, "runs": {"command": command, **limits}}
    with dam_break(
        tmp_path, changes | {"time": {"start": 50, "step": 50, "units": "ms"}}
    ) as cluster:
        edit_controls(tmp_path / "case", r"endTime +1;", "endTime 0.1;")
        edit_controls(tmp_path / "case", r"shear\s+\{.*?\}", "")
        edit_controls(tmp_path / "case", r"wallShearStress mag;", "U mag;")
        done = cluster.run(check=False)
        assert sorted(counted_runs(cluster.up())) == [0, 1]
    assert "is due at time 0.05" in done.stdout + done.stderr


@pytest.mark.timeout(900)
def test_a_single_step_is_the_final_state_though_an_early_field_has_more(tmp_path: Path) -> None:
    """The water is sent early and often, the pressure to the end, and the speed once."""
    changes = {"steps": 2, "time": {"start": 0.2, "step": 0.2}, "runs": {"count": 1}}
    with dam_break(tmp_path, changes) as cluster:
        cluster.study["fields"]["speed"] |= {"steps": 1}
        cluster.study["fields"]["water"] |= {"steps": 4, "time": {"start": 0.05, "step": 0.05}}
        cluster.revise({})
        keep_own_output(tmp_path / "case")
        edit_controls(tmp_path / "case", r"endTime +1;", "endTime 0.4;")
        cluster.run()
        sent = quorra.open(cluster.dir)["speed_max"].values
        own = [own_output(cluster, 0, "speed", step).astype("f4") for step in range(8)]
        assert [step for step in range(8) if np.array_equal(own[step], sent)] == [7]


@pytest.mark.timeout(900)
def test_a_single_step_is_the_final_state_though_no_field_has_the_studys_steps(
    tmp_path: Path,
) -> None:
    changes = {"steps": 8, "fields": {"speed": {"steps": 1}}, "runs": {"count": 1}}
    with dam_break(tmp_path, changes) as cluster:
        del cluster.study["places"]
        cluster.revise({})
        keep_own_output(tmp_path / "case")
        edit_controls(tmp_path / "case", r"endTime +1;", "endTime 0.4;")
        edit_controls(tmp_path / "case", r"fields\s+\{.*?\}", "fields { speed U mag; }")
        cluster.run()
        sent = quorra.open(cluster.dir)["speed_max"].values
        assert np.array_equal(sent, own_output(cluster, 0, "speed", 7).astype("f4"))


@pytest.mark.timeout(900)
@pytest.mark.parametrize("had_times", [True, False])
def test_an_edit_of_the_times_does_not_mix_two_times_in_a_map(
    tmp_path: Path, had_times: bool
) -> None:
    runs = {"count": 1, "max_attempts": 1}
    with dam_break(tmp_path, {"steps": 2, "runs": runs}) as cluster:
        if not had_times:
            del cluster.study["time"]
            cluster.revise({})
        edit_controls(tmp_path / "case", r"endTime +1;", f"endTime {0.2 if had_times else 0.1};")
        cluster.run()
        cluster.revise({"time": {"start": 0.1, "step": 0.1, "units": "s"}})
        cluster.revise({"runs": {"count": 2}})
        refused = cluster.run(check=False)
        assert refused.returncode != 0
        assert "changes the times" in refused.stderr

        cluster.revise({"time": {"start": 50, "step": 50, "units": "ms"}, "runs": {"count": 3}})
        cluster.run()
        assert sorted(counted_runs(cluster.up())) == [0, 1, 2]


@pytest.mark.timeout(900)
def test_an_openfoam_run_may_be_short_but_not_stopped(tmp_path: Path) -> None:
    guard = (
        'guard { type runTimeControl; libs ("libutilityFunctionObjects.so"); timeStart 0.06; '
        "conditions { slow { type minTimeStep; minValue 1; } } }"
    )
    runs = [
        "sed -i 's/^endTime.*/endTime 0.05;/' system/controlDict; interFoam",
        f"sed -i 's|^    quorra$|{guard} quorra|' system/controlDict; interFoam",
    ]
    script = 'cd case && blockMesh >log && setFields >>log && eval "${@:QUORRA_RUN+1:1}"'
    limits: Any = {"count": 2, "max_attempts": 1, "stop_early": False}
    limits["command"] = ["bash", "-c", script, "solve", *runs]
    with dam_break(tmp_path, {"steps": 4, "runs": limits}) as cluster:
        for field in cluster.study["fields"].values():
            field |= {} if "derive" in field else {"after_end": 0}
        cluster.revise({})
        cluster.run(check=False)
        assert counted_runs(cluster.up()) == [0]
        assert "before its endTime" in attempts_at(cluster, 1)[0]["reason"]


@pytest.mark.timeout(900)
def test_a_moving_openfoam_mesh_counts_only_if_that_is_meant(tmp_path: Path) -> None:
    def sliding(speed: float) -> str:
        motion = (
            "FoamFile { version 2.0; format ascii; class dictionary; object dynamicMeshDict; } "
            "dynamicFvMesh dynamicMotionSolverFvMesh; motionSolver solidBody; "
            f"solidBodyMotionFunction linearMotion; velocity ({speed} 0 0);"
        )
        return f"echo '{motion}' >constant/dynamicMeshDict && interFoam"

    meant = "sed -i '/type  *quorra;/a movingMesh yes;' system/controlDict"
    runs = [sliding(0), sliding(0.1), f"{meant} && {sliding(0.1)}"]
    script = 'cd case && blockMesh >log && setFields >>log && eval "${@:QUORRA_RUN+1:1}"'
    limits: Any = {"count": len(runs), "max_attempts": 1, "stop_early": False, "concurrency": 2}
    command = ["bash", "-c", script, "solve", *runs]
    with dam_break(tmp_path, {"steps": 2, "runs": {"command": command, **limits}}) as cluster:
        edit_controls(tmp_path / "case", r"endTime +1;", "endTime 0.1;")
        cluster.run(check=False)
        assert sorted(counted_runs(cluster.up())) == [0, 2]
        assert "the mesh moves" in next(cluster.dir.glob("runs/1/*/solver.log")).read_text()


@pytest.mark.timeout(900)
def test_a_study_without_times_is_not_given_the_start_of_a_longer_case(tmp_path: Path) -> None:
    with short_study(
        tmp_path, ["interFoam", controls("^endTime.*", "endTime 0.2;") + " && interFoam"]
    ) as cluster:
        del cluster.study["time"]
        cluster.revise({})
        fitting, longer = endings(cluster)
    assert fitting == "" and "has 4 output times" in longer
