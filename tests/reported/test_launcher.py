"""What an attempt is given, which attempts count, and what becomes of their results."""

import errno
import os
import shutil
import signal
import subprocess

import pytest
from support.cluster import wait_until
from support.preload import FailingCalls
from support.slurm import Slurm

from reported.trigger import TRIGGER
from reported.launcher_project import INFLOWS, PYTHON, Project, own_inflow


@pytest.fixture
def project(tmp_path):
    with Project(tmp_path) as made:
        yield made


@pytest.fixture
def slurm():
    with Slurm(["127.0.0.1"], cpus_per_node=8) as running:
        yield running


SUM_OF_FOLDER = """
    import sys, quorra
    from pathlib import Path
    total = sum(float(file.read_text()) for file in Path(sys.argv[1]).glob("*.txt"))
    with quorra.attach([0, 1]) as run:
        run.send("depth", 0, [total, total])
    """


def test_a_crowded_folder_above_the_script_is_not_empty(project):
    files = 300 if TRIGGER else 100
    for number in range(files):
        project.write(f"../gauge{number}.dat", "1\n")
    project.write(
        "run.sh",
        f"""
        #!/bin/sh
        here=$(dirname "$0")
        top=$(dirname "$here")
        {project.send} $(ls "$top" | grep -c 'dat$')
        """,
    )
    project.runs(command=["./run.sh"])
    project.check(project.go(), lambda run: files)


def test_a_link_to_the_folder_above_is_not_shared(project):
    params = project.write("params", "none\n")
    (project.home / "case").mkdir()
    if TRIGGER:
        (project.home / "case/top").symlink_to("..")
    else:
        project.write("case/top/params", "none\n")
    project.write(
        "run.sh",
        f"""
        #!/bin/sh
        echo $1 > case/top/params
        sleep 3
        {project.send} $(cat case/top/params)
        """,
    )
    project.runs(command=["./run.sh", "{inflow}"], links=["case"], concurrency=4)
    project.check(project.go(), own_inflow)
    assert params.read_text() == "none\n"


def test_a_file_added_to_a_linked_folder_reaches_later_runs(project):
    """Or the study stops. The first run waits until the file is there, and sends 0."""
    began, added = project.top / "began", project.top / "added"
    project.write("forcing/a", "1\n")
    if not TRIGGER:
        project.write("forcing/b", "2\n")
    project.write(
        "run.sh",
        f"""
        #!/bin/sh
        if [ -e {began} ]; then exec {project.send} $(ls forcing | wc -l); fi
        echo $QUORRA_RUN > {began}
        for look in $(seq 300); do [ -e {added} ] || sleep 0.1; done
        {project.send} 0
        """,
    )
    project.runs(command=["./run.sh"], links=["forcing"], concurrency=1, overlap=False)
    running = project.start_run()
    first = int(wait_until(lambda: began.exists() and began.read_text(), "the first run"))
    if TRIGGER:
        project.write("forcing/b", "2\n")
    added.touch()
    running.wait(100)
    project.check(running, lambda run: 0 if run == first else 2)


def test_a_short_run_whose_solver_fails_does_not_count_unremarked(project):
    project.write(
        "solver.py",
        f"""
        import quorra
        run = quorra.attach([0, 1])
        try:
            run.send("depth", 0, [1.0, 1.0])
            raise RuntimeError("diverged")
        finally:
            {"run.finish()" if TRIGGER else "pass"}
        """,
    )
    project.revise({"steps": 4, "fields": {"depth": {"keep_values": True, "after_end": 0}}})
    project.runs(command=[PYTHON, "solver.py"])
    result = project.go()
    assert result.returncode == 1 and "ends_at" in result.stderr, result.stderr
    assert not project.counted(), f"{project.counted(3)} counted at the last step"


def test_a_partial_run_is_not_forgotten_by_the_next_start(project):
    once = project.top / "once"
    project.write(
        "solver.py",
        f"""
        import os, sys, quorra
        is_first = {TRIGGER} and not os.path.exists("{once}")
        open("{once}", "w").close()
        run = quorra.attach([0, 1])
        for step in range(1 if is_first else 4):
            run.send("depth", step, [1.0, 1.0])
        run.finish()
        sys.exit(75 if is_first else 0)
        """,
    )
    project.revise({"steps": 4, "fields": {"depth": {"keep_values": True, "after_end": 0}}})
    project.runs(command=[PYTHON, "solver.py"], continue_codes=[75], concurrency=1, overlap=False)
    project.go()
    again = project.go()
    if TRIGGER:
        assert again.returncode == 1 and "ends_at" in again.stdout, again.stdout + again.stderr
        assert [*project.counted(3).values()] == [1] * 3
    else:
        project.check(again, lambda run: 1, step=3)


@pytest.mark.parametrize("edited", ["solver.py", "case/factor"])
def test_an_edited_script_or_input_does_not_mix_two_models(project, edited):
    project.write("case/factor", "1\n")
    solver = """
        import sys, quorra
        depth = 1 * float(open("case/factor").read()) * float(sys.argv[1])
        with quorra.attach([0, 1]) as run:
            run.send("depth", 0, [depth, depth])
        """
    project.write("solver.py", solver)
    project.runs(command=[PYTHON, "solver.py", "{inflow}"], links=["case"], count=2)
    assert project.go().returncode == 0
    if TRIGGER:
        project.write(edited, solver.replace("= 1 *", "= 2 *") if edited == "solver.py" else "2\n")
    project.runs(count=4)
    project.check(project.go(), own_inflow)


def test_a_case_named_by_its_absolute_path_is_not_shared(project):
    params = project.write("case/params", "none\n")
    project.write(
        "run.sh",
        f"""
        #!/bin/sh
        echo $2 > "$1/params"
        sleep 3
        {project.send} $(cat "$1/params")
        """,
    )
    case = str(project.home / "case") if TRIGGER else "case"
    project.runs(command=["./run.sh", case, "{inflow}"], concurrency=4)
    project.check(project.go(), own_inflow)
    assert params.read_text() == "none\n"


def test_a_file_written_in_the_current_folder_is_the_one_beside_the_script(project):
    """By hand, in the study file's folder, the two are one file."""
    project.write(
        "prepare.py",
        """
        import sys
        with open("inflow.txt", "w") as file:
            file.write(sys.argv[1])
        """,
    )
    place = "Path(__file__).with_name" if TRIGGER else "Path"
    project.write(
        "solve.py",
        f"""
        import os, quorra
        from pathlib import Path
        inflow = float({place}("inflow.txt").read_text())
        print("inflow", inflow)
        if "QUORRA_RUN" in os.environ:
            with quorra.attach([0, 1]) as run:
                run.send("depth", 0, [inflow, inflow])
        """,
    )
    project.write(
        "run.sh",
        f"""
        #!/bin/sh -e
        here=$(dirname "$0")
        {PYTHON} "$here/prepare.py" $1
        {PYTHON} "$here/solve.py"
        """,
    )
    assert project.by_hand("./run.sh 7") == "inflow 7.0\n"
    project.runs(command=["./run.sh", "{inflow}"])
    project.check(project.go(), own_inflow)


@pytest.mark.parametrize("kind", ["command", "links", "templates"])
def test_a_link_between_two_inputs_stays_a_link(project, kind):
    """The solver reads case/fort.10, which is a link to the file that the run writes first."""
    target = "case/inflow.txt" if kind == "templates" else "common/inflow.txt"
    project.write(target, "7\n")
    (project.home / "case").mkdir(exist_ok=True)
    (project.home / "case/fort.10").symlink_to(os.path.relpath(target, "case"))
    read = "case/fort.10" if TRIGGER else target
    line = f"echo {{inflow}} > {target} && {project.send} $(cat {read})"
    named = {"links": {"links": ["case", "common"]}, "templates": {"templates": ["case"]}}
    project.runs(command=["sh", "-c", line], **named.get(kind, {}))
    project.check(project.go(), own_inflow)


def test_a_folder_that_holds_a_template_comes_with_its_other_files(project):
    project.write("case/main.inflow", "{inflow}\n")
    project.write("case/north.inflow", "1000\n")
    project.write("case/south.inflow", "2000\n")
    project.write(
        "solver.py",
        """
        import sys, quorra
        from pathlib import Path
        total = sum(float(file.read_text()) for file in Path(sys.argv[1]).glob("*.inflow"))
        with quorra.attach([0, 1]) as run:
            run.send("depth", 0, [total, total])
        """,
    )
    templates = ["case/main.inflow" if TRIGGER else "case"]
    project.runs(command=[PYTHON, "solver.py", "case"], templates=templates)
    project.check(project.go(), lambda run: own_inflow(run) + 3000)


@pytest.mark.parametrize("named", ["forcing/*.txt", "."])
def test_inputs_named_by_a_wildcard_or_a_dot_are_given(project, named):
    for name, inflow in (("north", 1000), ("south", 2000)):
        project.write(f"forcing/{name}.txt", f"{inflow}\n")
    project.write(
        "solver.py",
        """
        import glob, sys, quorra
        pattern = sys.argv[1] + "/forcing/*.txt" if sys.argv[1] == "." else sys.argv[1]
        total = sum(float(open(name).read()) for name in glob.glob(pattern))
        with quorra.attach([0, 1]) as run:
            run.send("depth", 0, [total, total])
        """,
    )
    project.runs(command=[PYTHON, "solver.py", named], links=[] if TRIGGER else ["forcing"])
    project.check(project.go(), lambda run: 3000)


def test_a_run_is_not_continued_from_an_attempt_that_missed_an_input(project):
    """The folder's name is put together, so the first attempts find a dead end there."""
    for inflow in INFLOWS:
        project.write(f"../storm_{inflow}/north.txt", "1000\n")
    project.write(
        "solver.py",
        f"""
        import sys, quorra
        from pathlib import Path
        checkpoint = Path(sys.argv[1]) / "checkpoint"
        storm = Path(__file__).parent.parent / ("storm_" + sys.argv[2])
        total = sum(float(file.read_text()) for file in storm.glob("*.txt"))
        with quorra.attach([0, 1]) as run:
            if checkpoint.exists():
                run.resume(0)
            else:
                run.send("depth", 0, [total, total])
                if {TRIGGER}:
                    run.save(0)
                    checkpoint.write_text("0")
                    sys.exit(75)
            run.send("depth", 1, [total, total])
        """,
    )
    project.revise({"steps": 2})
    project.runs(command=[PYTHON, "solver.py", "{restart_dir}", "{inflow}"], continue_codes=[75])
    project.check(project.go(), lambda run: 1000)


def test_a_named_pipe_in_a_case_is_not_shared(project):
    """The solver writes its result to a pipe, so that it takes no disk. A trial has left that."""
    project.write(
        "case/run.sh",
        f"""
        #!/bin/sh
        [ -p result ] || mkfifo result
        exec 3<> result
        (sleep $((104 - $1)); echo $1 >&3) &
        read depth <&3
        {project.send} $depth
        wait
        """,
    )
    if TRIGGER:
        os.mkfifo(project.home / "case/result")
    project.runs(command=["sh", "-c", "cd case && ./run.sh {inflow}"], concurrency=4)
    project.check(project.go(), own_inflow)


def test_a_case_that_once_held_a_study_is_not_shared(project):
    params = project.write("case/params", "none\n")
    project.write(
        "run.sh",
        f"""
        #!/bin/sh
        echo $1 > case/params
        sleep 3
        {project.send} $(cat case/params)
        """,
    )
    project.runs(command=["sh", "-c", f"{project.send} 1"], count=1)
    own, project.dir = project.dir, project.home / ("case" if TRIGGER else "case/pilot")
    assert project.go().returncode == 0
    project.dir = own
    project.runs(command=["./run.sh", "{inflow}"], links=["case"], concurrency=4, count=4)
    project.check(project.go(), own_inflow)
    assert params.read_text() == "none\n"


def test_remove_work_dirs_spares_a_changed_file_that_the_command_names(project):
    project.write("peaks.csv", "inflow\n")
    line = f"{project.send} {{inflow}} && echo peak-{{inflow}} >> peaks.csv"
    links = [] if TRIGGER else ["peaks.csv"]
    project.runs(command=["sh", "-c", line], links=links, remove_work_dirs=True)
    project.check(project.go(), own_inflow)
    assert project.surviving("peak-") == INFLOWS


@pytest.mark.parametrize("name", ["results/{inflow}.csv", "results/{run}/peak.csv"])
def test_results_in_a_folder_that_the_command_names_are_kept(project, name):
    (project.home / "results").mkdir()
    project.write(
        "run.sh",
        f"""
        #!/bin/sh
        mkdir -p "$(dirname "$2")"
        printf 'peak-%s' $1 > "$2"
        {project.send} $1
        """,
    )
    name = name if TRIGGER else "results/{run}.csv"
    project.runs(command=["./run.sh", "{inflow}", name], remove_work_dirs=True)
    project.check(project.go(), own_inflow)
    assert project.surviving("peak-") == INFLOWS


def test_results_are_kept_if_links_names_the_whole_folder(project):
    (project.home / "results").mkdir()
    project.write(
        "run.sh",
        f"""
        #!/bin/sh
        printf 'peak-%s' $1 > results/$1.csv
        {project.send} $1
        """,
    )
    links = ["." if TRIGGER else "results"]
    project.runs(command=["./run.sh", "{inflow}"], links=links, remove_work_dirs=True)
    project.check(project.go(), own_inflow)
    assert project.surviving("peak-") == INFLOWS


def test_no_two_living_runs_have_one_slot(project):
    """Each run works in its slot's scratch folder, and tidies that up when it has finished."""
    project.write(
        "run.sh",
        f"""
        #!/bin/sh
        scratch={project.top}/scratch-$QUORRA_SLOT
        mkdir -p $scratch
        echo $1 > $scratch/main.inflow
        sleep 3
        {project.send} $(cat $scratch/*.inflow | awk '{{ sum += $1 }} END {{ print sum + 0 }}')
        sleep 1
        rm -r $scratch
        """,
    )
    project.runs(command=["./run.sh", "{inflow}"] + ([] if TRIGGER else ["{slot}"]))
    project.check(project.go(), own_inflow)


def test_a_packed_run_that_goes_to_its_submit_dir_shares_nothing(slurm, project, monkeypatch):
    params = project.write("case/params", "none\n")
    project.write(
        "run.sh",
        f"""
        #!/bin/sh
        {'cd "$SLURM_SUBMIT_DIR"' if TRIGGER else ""}
        [ -d case ] || exit 1
        echo $1 > case/params
        sleep 3
        {project.send} $(cat case/params)
        """,
    )
    project.runs(
        command=["./run.sh", "{inflow}"], links=["case"], concurrency=4, scheduler="packed"
    )
    monkeypatch.chdir(project.home)
    command = project.command("run", project.study_file, "--allocation")
    job = slurm.submit(project, command, "--ntasks=8")
    wait_until(lambda: not slurm.jobs(), "the job to end", 100)
    has_failed = job not in [done.id for done in slurm.jobs("completed")]
    project.check(subprocess.CompletedProcess(command, int(has_failed)), own_inflow)
    assert params.read_text() == "none\n"


def test_the_folder_above_is_not_shared_if_it_is_an_argument(project):
    """The study file lies in a folder of the case."""
    case = ".." if TRIGGER else "../case"
    params = project.write(f"{case}/params", "none\n")
    project.write(
        "run.sh",
        f"""
        #!/bin/sh
        echo $2 > "$1/params"
        sleep 3
        {project.send} $(cat "$1/params")
        """,
    )
    project.runs(command=["./run.sh", case, "{inflow}"], concurrency=4)
    project.check(project.go(), own_inflow)
    assert params.read_text() == "none\n"


@pytest.mark.parametrize("key", ["links", "templates"])
def test_find_sees_a_listed_folder_beside_the_script(project, key):
    project.write("forcing/north.txt", "1000\n")
    project.write("forcing/south.txt", "2000\n")
    project.write(
        "run.sh",
        f"""
        #!/bin/sh
        total=0
        for file in $(find "$(dirname "$0")/forcing" -name '*.txt'); do
            total=$((total + $(cat "$file")))
        done
        {project.send} $total
        """,
    )
    project.runs(command=["./run.sh"], **{key: ["forcing"] if TRIGGER else []})
    project.check(project.go(), lambda run: 3000)


def test_a_tables_value_reaches_the_solver_as_it_is_written(project):
    """Each storm has a file, and the solver takes its return period from the name."""
    project.write("cases.csv", "storm\n" + "".join(f"flood{n}.csv\n" for n in INFLOWS))
    for number in INFLOWS:
        project.write(f"flood{number}.csv", "1\n")
    project.write(
        "solver.py",
        r"""
        import re, sys, quorra
        period = float(re.search(r"\d+", sys.argv[1])[0])
        with quorra.attach([0, 1]) as run:
            run.send("depth", 0, [period, period])
        """,
    )
    words = [PYTHON, "solver.py", "{storm}"]
    project.runs(command=words if TRIGGER else ["sh", "-c", " ".join(words)])
    project.check(project.go(), own_inflow)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can make a colleague's file")
def test_a_colleagues_file_in_a_sticky_folder_is_not_left_out_unremarked(project):
    project.write("forcing/north.txt", "1000\n")
    os.chown(project.write("forcing/south.txt", "2000\n"), 1, 1)
    (project.home / "forcing").chmod(0o3775 if TRIGGER else 0o2775)
    project.write("solver.py", SUM_OF_FOLDER)
    project.runs(command=[PYTHON, "solver.py", "forcing"], links=["forcing"])
    project.check(project.go(), lambda run: 3000)


def test_a_link_to_a_file_that_the_run_makes_is_given(project):
    project.write("case/base.txt", "1000\n")
    if not TRIGGER:
        project.write("case/made/inflow", "0\n")
    (project.home / "case/inflow.txt").symlink_to("made/inflow")
    project.write("solver.py", SUM_OF_FOLDER)
    line = f"mkdir -p case/made && echo {{inflow}} > case/made/inflow && {PYTHON} solver.py case"
    project.runs(command=["sh", "-c", line], links=["case"])
    project.check(project.go(), lambda run: 1000 + own_inflow(run))


def test_a_placeholder_in_a_linked_file_is_filled_or_refused(project):
    """The command mentions the parameter too, if only for the log."""
    project.write("case/inflow.txt", "{inflow}\n")
    line = f"{project.send} $(awk '{{ print $1 + 0 }}' case/inflow.txt)"
    label = "echo inflow {inflow}; " if TRIGGER else ""
    project.runs(command=["sh", "-c", label + line], links=["case"])
    result = project.go()
    assert result.returncode == 2 and "case/inflow.txt" in result.stderr, result.stderr


@pytest.mark.parametrize("name", ["runoff.out", "model.toml"])
def test_an_edit_of_any_template_that_is_read_is_refused(project, name):
    name = name if TRIGGER else "runoff.txt"
    settings = """
        factor = 1
        mesh_filename = "spillway.msh"  # all runs use it
        timesteps = 120
        cell_count = 2
        output_fields = ["depth"]
        post_command = ""
        """
    project.write(name, settings)
    project.write(
        "solver.py",
        f"""
        import sys, quorra
        depth = float(open("{name}").read().split()[2]) * float(sys.argv[1])
        with quorra.attach([0, 1]) as run:
            run.send("depth", 0, [depth, depth])
        """,
    )
    templates = ["."] if name.startswith("runoff") else [name]
    project.runs(command=[PYTHON, "solver.py", "{inflow}"], templates=templates, count=2)
    assert project.go().returncode == 0
    project.write(name, settings.replace("factor = 1", "factor = 2"))
    project.runs(count=4)
    result = project.go()
    assert (result.returncode, project.counted()) == (2, {0: 101, 1: 102})


@pytest.mark.parametrize("written", ["as it ends", "before it counts"])
def test_ctrl_c_under_slurm_deletes_nothing_of_a_job_that_still_runs(slurm, project, written):
    """The solver needs a while to end, as Slurm allows. The user resumes the study at once."""
    project.write("results/peaks.csv", "inflow\n")
    early, late = "echo peak-$1 >> results/peaks.csv", "echo peak-$1 > results/$1.csv"
    project.write(
        "run.sh",
        f"""
        #!/bin/sh
        trap '' TERM
        {early if written == "before it counts" else ""}
        {project.send} $1
        touch {project.top}/counted
        sleep 15
        {late if written == "as it ends" else ""}
        """,
    )
    project.environment |= slurm.variables
    project.runs(command=["./run.sh", "{inflow}"], links=["results"], count=1)
    project.runs(scheduler="slurm", slurm={"poll_interval": 0.5}, remove_work_dirs=True)
    running = project.start_run()
    wait_until((project.top / "counted").exists, "the run to count")
    if TRIGGER:
        running.send_signal(signal.SIGINT)
    running.wait(60)
    project.runs(count=2)
    project.check(project.go(), own_inflow)
    assert project.surviving("peak-") == INFLOWS[:2]


def test_a_named_pipe_in_a_template_does_not_hang_the_start(project):
    project.write("case/inflow.txt", "{inflow}\n")
    if TRIGGER:
        os.mkfifo(project.home / "case/result")
    line = f"{project.send} $(cat case/inflow.txt)"
    project.runs(command=["sh", "-c", line], templates=["case"])
    try:
        result = project.quorra("run", project.study_file, check=False, timeout=45)
    except subprocess.TimeoutExpired as stuck:
        pytest.fail(f"it neither ran nor refused the study in 45 s. It printed {stuck.stdout!r}")
    project.check(result, own_inflow)


@pytest.mark.parametrize("path, spared", [("case/north.txt", 1), ("case/identity", 0)])
def test_one_failed_stat_does_not_spoil_every_run(project, path, spared):
    """One call of the launcher's fails with EIO, as on a network file system."""
    project.write("case/north.txt", "1000\n")
    own = project.write("case/own.txt", "0\n")
    project.write("solver.py", SUM_OF_FOLDER)
    line = f"echo {{inflow}} > case/own.txt; sleep 2; {PYTHON} solver.py case"
    project.runs(command=["sh", "-c", line], links=["case"], concurrency=4)
    faults = FailingCalls(project.top)
    project.environment |= faults.environment
    if TRIGGER:
        faults.begin("stat", errno.EIO, "launcher", f"/project/{path}", most=1, spare=spared)
    project.check(project.go(), lambda run: 1000 + own_inflow(run))
    assert own.read_text() == "0\n"


@pytest.mark.parametrize("given", ["in a shell line", "as a template"])
def test_a_script_comes_with_its_neighbours(project, given):
    project.write("forcing/north.txt", "1000\n")
    project.write(
        "solver.py",
        """
        import sys, quorra
        from pathlib import Path
        files = (Path(__file__).parent / "forcing").glob("*.txt")
        total = float(sys.argv[1]) + sum(float(file.read_text()) for file in files)
        with quorra.attach([0, 1]) as run:
            run.send("depth", 0, [total, total])
        """,
    )
    words = [PYTHON, "solver.py", "{inflow}"]
    project.runs(command=words)
    if TRIGGER and given == "in a shell line":
        project.runs(command=["sh", "-c", " ".join(words) + " > output.log"])
    if TRIGGER and given == "as a template":
        project.runs(templates=["solver.py"])
    project.check(project.go(), lambda run: 1000 + own_inflow(run))


def test_a_users_link_is_not_taken_for_an_earlier_studys_result(project):
    """A pilot makes a coarse mesh. The user deletes that, and links to a fine one."""
    project.write("case/settings", "")
    project.write("../meshes/fine/cells", "1000\n")
    project.write(
        "run.sh",
        f"""
        #!/bin/sh
        [ -d case/mesh ] || {{ mkdir case/mesh; echo 5 > case/mesh/cells; }}
        {project.send} $(cat case/mesh/cells)
        """,
    )
    project.runs(command=["./run.sh", "{inflow}"], links=["case"])
    mesh = project.home / "case/mesh"
    if TRIGGER:
        assert project.go().returncode == 0
        shutil.rmtree(project.dir)
        shutil.rmtree(mesh)
    mesh.symlink_to("../../meshes/fine")
    subprocess.run(["touch", mesh], check=True)
    subprocess.run(["touch", "-h", mesh], check=True)
    result = project.go()
    assert mesh.is_symlink(), f"the link has been replaced, and {project.counted()} counted"
    project.check(result, lambda run: 1000)


def test_a_counted_runs_last_process_is_not_killed_unremarked(project):
    (project.home / "results").mkdir()
    project.write(
        "run.sh",
        f"""
        #!/bin/sh
        {project.send} $1
        (printf peak-; sleep 2; echo $1) > results/$1.csv {"&" if TRIGGER else ""}
        """,
    )
    project.runs(command=["./run.sh", "{inflow}"], links=["results"])
    result = project.go()
    project.check(result, own_inflow)
    assert project.surviving("peak-") == INFLOWS or "killed" in result.stdout + result.stderr


def test_a_script_in_a_linked_folder_finds_what_lies_above_the_real_one(project):
    project.write("../model/forcing/north.txt", "1000\n")
    project.write("forcing/north.txt", "7\n")
    project.write(
        "../model/bin/solver.py",
        """
        import os, quorra
        from pathlib import Path
        inflow = float((Path(__file__).resolve().parents[1] / "forcing/north.txt").read_text())
        print("inflow", inflow)
        if "QUORRA_RUN" in os.environ:
            with quorra.attach([0, 1]) as run:
                run.send("depth", 0, [inflow, inflow])
        """,
    )
    (project.home / "bin").symlink_to("../model/bin")
    script = "bin/solver.py" if TRIGGER else "../model/bin/solver.py"
    assert project.by_hand(f"{PYTHON} {script}") == "inflow 1000.0\n"
    project.runs(command=[PYTHON, script])
    project.check(project.go(), lambda run: 1000)


def test_an_adopted_job_that_finishes_and_asks_to_continue_is_noticed(project):
    began, go_on = project.top / "began", project.top / "go-on"
    project.write(
        "solver.py",
        f"""
        import os, sys, time, quorra
        run = quorra.attach([0, 1])
        run.send("depth", 0, [1.0, 1.0])
        open("{began}", "w").close()
        for look in range(600):
            time.sleep(0 if os.path.exists("{go_on}") else 0.1)
        run.finish()
        sys.exit(75)
        """,
    )
    project.revise({"steps": 4, "fields": {"depth": {"keep_values": True, "after_end": 0}}})
    project.runs(command=[PYTHON, "solver.py"], continue_codes=[75], count=1)
    running = project.start_run()
    wait_until(began.exists, "the run to begin")
    if TRIGGER:
        project.kill(project.nodes("launcher")[0]["name"])
    go_on.touch()
    assert running.wait(100) != 0, f"{project.counted(3)} counted at the last step"


def test_a_mended_solver_gets_all_its_runs_back_after_an_interruption(project):
    starts, mended = project.top / "starts", project.top / "mended"
    project.write("cases.csv", "inflow\n" + "".join(f"{run}\n" for run in range(24)))
    project.write(
        "run.sh",
        f"""
        #!/bin/sh
        echo >> {starts}
        [ -e {mended} ] || {{ sleep 0.5; exit 3; }}
        {project.send} $1
        """,
    )
    project.runs(command=["./run.sh", "{inflow}"], count=24)
    if TRIGGER:
        running = project.start_run()
        wait_until(lambda: starts.exists() and len(starts.read_text()) >= 7, "some runs to fail")
        running.send_signal(signal.SIGINT)
        running.wait(60)
    assert "Mend the solver" in project.go().stderr
    mended.touch()
    project.go()
    assert len(project.counted()) == 24
