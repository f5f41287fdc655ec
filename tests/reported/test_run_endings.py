"""A run counts only if it ended well, and the files that it wrote are kept."""

import re
import shutil
import subprocess

from reported import model_rig
from reported.model_rig import PYTHON
from reported.trigger import TRIGGER
from support.cluster import BUILD, ROOT
from support.solvers import MPI_ENVIRONMENT

make = model_rig.make


def test_a_return_out_of_the_block_does_not_count_a_truncated_run(make):
    study = make(
        steps=3,
        fields={"depth": {"keep_values": True, "after_end": 0}},
        runs={"command": [PYTHON, "solver.py"]},
    )
    study.script(
        "solver.py",
        f"""
        import quorra
        def main():
            with quorra.attach([0, 1]) as writer:
                for step in range(3):
                    if step == 1 and {TRIGGER}:
                        print("error: the time step has collapsed")
                        return 1
                    writer.send("depth", step, [step + 1.0] * 2)
        sys.exit(main())
        """,
    )
    study.go()
    if TRIGGER:  # the refusal is an exception in the solver, whose log is quoted
        assert not study.counted() and "may have been cut short" in study.said
    else:
        study.assert_right({0: [1, 1, 2, 2, 3, 3]})


def test_a_steady_run_that_its_guard_stopped_does_not_count(make):
    if not (BUILD / "lib/libquorraFoam.so").exists():
        subprocess.run([ROOT / "bindings/openfoam/build"], check=True)
    variables = {"WM_PROJECT_DIR": "/usr/share/openfoam", "LD_LIBRARY_PATH": str(BUILD / "lib")}
    study = make(
        cells=2520,
        runs={
            "templates": ["case"],
            "environment": variables | MPI_ENVIRONMENT,
            "command": ["sh", "-c", "cd case && blockMesh >log && simpleFoam"],
        },
    )
    shutil.copytree(ROOT / "examples/openfoam/case", study.home / "case")
    shutil.copytree(ROOT / "tests/data/steady", study.home / "case", dirs_exist_ok=True)
    guard = (
        'guard { type runTimeControl; libs ("libutilityFunctionObjects.so"); conditions '
        "{ diverged { type equationInitialResidual; fields (p); mode maximum; value 1e-9; } } }"
    )
    controls = study.home / "case/system/controlDict"
    ours = 'quorra { type quorra; libs ("libquorraFoam.so"); steady yes; fields { depth U mag; } }'
    controls.write_text(
        controls.read_text().partition("functions")[0]
        + f"functions {{ {guard * TRIGGER} {ours} }}\n"
    )
    study.go()
    iterations = len(re.findall("^Time = ", study.said, re.M))
    assert iterations > 0 and (TRIGGER or study.counted())
    assert (
        not study.counted() or "solution converged" in study.said
    ), f"it counts after {iterations} iterations"


def test_a_solver_that_is_still_writing_its_results_is_not_killed(make):
    study = make(runs={"command": [PYTHON, "solver.py", "results"]})
    study.write("results/README", "Each run's restart file.")
    study.script(
        "solver.py",
        f"""
        send(1)
        with open("results/restart.txt", "w") as file:
            for line in range(70):
                print(line, file=file, flush=True)
                time.sleep({1 if TRIGGER else 0.01})
        """,
    )
    assert study.go() == 0
    (result,) = study.home.rglob("restart.txt")
    assert len(result.read_text().split()) == 70, f"{result.relative_to(study.home)} is cut"


def test_a_second_study_does_not_destroy_the_firsts_results(make):
    study = make(
        design={"table": "cases.csv"},
        runs={"command": [PYTHON, "solver.py", "results", "{inflow}"]},
    )
    study.write("results/README", "Each run's hydrograph.")
    study.script(
        "solver.py",
        """
        pathlib.Path(f"results/{run}.out").write_text("hydrograph of " + sys.argv[2])
        send(sys.argv[2])
        """,
    )
    study.write("cases.csv", "inflow\n101\n")
    assert study.go() == 0
    if TRIGGER:
        study.write("cases.csv", "inflow\n202\n")
        study.dir = study.home / "wetter"
        study.go()
    files = (file for file in study.home.rglob("*") if file.is_file() and file.stat().st_size < 99)
    assert b"hydrograph of 101" in [file.read_bytes() for file in files]


def test_a_short_runs_fields_stop_together_whatever_their_units_of_time(make):
    times = {"step": 2, "units": "min"} if TRIGGER else {"step": 120, "units": "s"}
    fields = {
        "depth": {"keep_values": True, "after_end": 0},
        "speed": {"after_end": 0, "steps": 4, "time": times},
    }
    study = make(
        steps=8,
        time={"step": 60, "units": "s"},
        fields=fields,
        runs={"command": [PYTHON, "solver.py"]},
    )
    study.script(
        "solver.py",
        """
        import quorra
        with quorra.attach([0, 1]) as writer:
            writer.send("speed", 0, [1, 1])  # and never again
            for step in range(8):
                writer.send("depth", step, [1, 1])
        """,
    )
    study.go()
    assert not study.counted(), "speed counts as 0, though the run went on"
    assert "Send every field up to the run's end" in study.said


def test_a_continued_runs_results_have_what_its_earlier_jobs_wrote(make):
    study = make(
        steps=4,
        runs={
            "command": [PYTHON, "solver.py", "results"],
            "continue_codes": [75],
            "remove_work_dirs": True,
        },
    )
    study.write("results/README", "Each step's snapshot.")
    study.script(
        "solver.py",
        f"""
        import quorra
        writer = quorra.attach([0, 1])
        first = 2 if pathlib.Path(os.environ["QUORRA_RESTART_DIR"], "saved").exists() else 0
        assert not first or writer.resume(1)
        for step in range(first, 4):
            writer.send("depth", step, [step, step])
            print(step, file=open("results/hydrograph.txt", "a"), flush=True)
            if step == 1 and {TRIGGER}:
                writer.save(1)
                pathlib.Path(os.environ["QUORRA_RESTART_DIR"], "saved").touch()
                os._exit(75)
        writer.finish()
        """,
    )
    assert study.go() == 0
    assert (study.home / "results/hydrograph.txt").read_text().split() == list("0123")
