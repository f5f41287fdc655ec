"""A run's jobs work in one directory. If that matters, the study asks what a later one finds."""

import shutil
import sys
from pathlib import Path
from typing import Any

import pytest

from support.cluster import Cluster, MakeCluster, wait_until
from support.given_values import ONE_RANK, saved

# Three jobs send one step each, which is the first number of what `read` gives.
SOLVER = """
import os, pathlib, signal, sys
import numpy as np, quorra
from pathlib import Path
attempt = int(os.environ["QUORRA_ATTEMPT"])
checkpoint = Path(os.environ["QUORRA_RESTART_DIR"], "checkpoint")
step = int(checkpoint.read_text()) if checkpoint.exists() else 0
def edit(name, text):
    Path(name + ".new").write_text(text)
    os.replace(name + ".new", name)
def first_in(*names):
    with open(next(filter(os.path.exists, names))) as file:
        return float(file.readline().split()[0])
{prepare}
with quorra.attach(np.arange(4)) as run:
    if step:
        run.resume(step)
    run.send("depth", step, np.full(4, {read}))
    with open("case/hydrograph", "a") as file:
        print(step, file=file)
    Path(f"case/snapshot-{{step}}").touch()
    if step < 2:
        run.save(step + 1)
        checkpoint.write_text(str(step + 1))
        sys.exit(75)
"""
FILES = ["case/deck", "case/dry", "beside", "form/deck", "../outside/deck"]
# What the first job does, and how any job then comes to 12.
PREPARATIONS = {
    "case/deck": ("edit('case/deck', '12')", "first_in('case/deck')"),
    "form/deck": ("edit('form/deck', '12')", "first_in('form/deck')"),
    "beside": ("edit('beside', '12')", "first_in('beside')"),
    "../outside/deck": ("edit('../outside/deck', '12')", "first_in('../outside/deck')"),
    "case/dry": ("os.remove('case/dry')", "1 if os.path.exists('case/dry') else 12"),
    "case/large": ("edit('case/large', '12')", "first_in('case/large')"),
    "case/link": (
        "os.remove('case/link'); os.symlink('wet', 'case/link')",
        "first_in('case/link')",
    ),
    "made": ("edit('made', '12')", "first_in('made', 'beside')"),
    "made.out": ("edit('made.out', '12')", "first_in('made.out', 'beside')"),
    "form/made": ("edit('form/made', '12')", "first_in('form/made', 'beside')"),
}


def study_of(make_cluster: MakeCluster, prepare: str, read: str, **keys: Any) -> Cluster:
    runs = {
        "count": 1,
        "max_attempts": 1,
        "continue_codes": [75],
        "command": [sys.executable, "solver.py", "../outside"],
        "links": ["case", "beside"],
        "templates": ["form"],
    }
    cluster = make_cluster({"cells": 4, "steps": 3, "runs": runs | keys} | ONE_RANK)
    for name in FILES:
        (cluster.home / name).parent.mkdir(exist_ok=True)
        (cluster.home / name).write_text("1\n")
    (cluster.home / "case/wet").write_text("12\n")
    (cluster.home / "case/link").symlink_to("dry")
    if "large" in read:
        with open(cluster.home / "case/large", "w") as file:
            file.write("1\n")
            file.truncate(65 << 20)
    (cluster.home / "solver.py").write_text(SOLVER.format(prepare=prepare, read=read))
    cluster.environment["OPENBLAS_NUM_THREADS"] = "1"
    return cluster


def assert_whole(cluster: Cluster) -> None:
    cluster.run()
    assert saved(cluster)["depth_max"].values[:, 0].tolist() == [12] * 3
    assert (cluster.home / "case/hydrograph").read_text().split() == list("012")
    assert len(list(cluster.home.glob("case/snapshot-*"))) == 3
    assert {(cluster.home / name).read_text() for name in FILES} == {"1\n"}


def assert_asks(cluster: Cluster, name: str, answer: str) -> None:
    done = cluster.run(check=False)
    said = " ".join((done.stdout + done.stderr).split())
    assert done.returncode != 0 and "0 of 1 runs counted" in said
    assert f"changed or removed {name}." in said and f'continued_inputs = "{answer}"' in said
    cluster.revise({"runs": {"continued_inputs": answer}})
    assert_whole(cluster)


@pytest.mark.parametrize("name", PREPARATIONS)
def test_what_only_the_first_job_prepares_is_asked_about_and_then_kept(
    make_cluster: MakeCluster, name: str
) -> None:
    prepare, read = PREPARATIONS[name]
    assert_asks(study_of(make_cluster, f"if step == 0: {prepare}", read), name, "kept")


def test_so_is_an_edit_whose_marker_lies_in_another_folder(make_cluster: MakeCluster) -> None:
    marker = "'../outside/done'"
    prepare = f"if not os.path.exists({marker}): edit('case/deck', '12'); edit({marker}, '')"
    assert_asks(study_of(make_cluster, prepare, "first_in('case/deck')"), "case/deck", "kept")


def test_so_is_an_edit_that_keeps_the_size_and_the_time(make_cluster: MakeCluster) -> None:
    prepare = (
        "if step == 0: old = os.stat('beside'); Path('beside').write_text('12'); "
        "os.utime('beside', ns=(old.st_atime_ns, old.st_mtime_ns))"
    )
    assert_asks(study_of(make_cluster, prepare, "first_in('beside')"), "beside", "kept")


def test_the_question_costs_no_work(make_cluster: MakeCluster) -> None:
    prepare = "print('step', step, flush=True)\nif step == 0: edit('beside', '12')"
    assert_asks(cluster := study_of(make_cluster, prepare, "first_in('beside')"), "beside", "kept")
    logs = sorted(log.read_text() for log in cluster.dir.glob("runs/0/*/solver.log"))
    assert [log.splitlines()[0] for log in logs] == ["step 0", "step 1", "step 2"]


def test_jobs_that_write_only_results_are_asked_nothing(make_cluster: MakeCluster) -> None:
    assert_whole(study_of(make_cluster, "", "first_in('case/wet')"))


def test_an_input_that_each_job_edits_in_its_own_way_may_be_declared_fresh(
    make_cluster: MakeCluster,
) -> None:
    prepare = "edit('case/deck', f\"{12 * first_in('case/deck')} {step}\")"
    assert_asks(study_of(make_cluster, prepare, "first_in('case/deck')"), "case/deck", "fresh")


def test_a_script_that_does_the_same_in_every_job_has_fresh_inputs_for_it(
    make_cluster: MakeCluster,
) -> None:
    prepare = "; ".join(one for one, _ in PREPARATIONS.values())
    prepare += "; edit('case/deck', f\"{first_in('case/deck')} {os.getcwd()}\")"
    assert_whole(study_of(make_cluster, prepare, "first_in('case/deck')", continued_inputs="fresh"))


@pytest.mark.parametrize("rule, when", [("fresh", "True"), ("kept", "step == 0")])
def test_a_job_that_is_killed_before_it_has_prepared_costs_only_itself(
    make_cluster: MakeCluster, rule: str, when: str
) -> None:
    prepare = f"if attempt == 2: os.kill(os.getpid(), 9)\nif {when}: edit('case/deck', '12')"
    cluster = study_of(
        make_cluster, prepare, "first_in('case/deck')", max_attempts=2, continued_inputs=rule
    )
    assert_whole(cluster)
    assert sorted(one.name for one in cluster.dir.glob("runs/0/[0-9]")) == list("1234")


def after_attach(name: str, when: str = "step == 0") -> str:
    return f"({when} and edit({name!r}, '12')) or first_in({name!r}, 'beside')"


GOES_ON_FROM_ITS_STATE = (
    "[value := first_in('state', 'beside') if step else 12, edit('state', str(value))][0]"
)


@pytest.mark.parametrize(
    "read", [after_attach("made"), GOES_ON_FROM_ITS_STATE], ids=["once", "by each job"]
)
def test_a_file_that_is_made_at_the_top_after_attach_reaches_every_later_job(
    make_cluster: MakeCluster, read: str
) -> None:
    prepare = "if attempt == 2: os.kill(os.getpid(), 9)"
    assert_whole(study_of(make_cluster, prepare, read, max_attempts=2, continued_inputs="kept"))


@pytest.mark.parametrize("name, asked", [("own/made", "own"), ("form/made", "form/made")])
def test_one_that_is_made_in_a_folder_of_the_runs_own_is_asked_about(
    make_cluster: MakeCluster, name: str, asked: str
) -> None:
    prepare = f"os.makedirs(os.path.dirname({name!r}), exist_ok=True)"
    assert_asks(study_of(make_cluster, prepare, after_attach(name)), asked, "kept")


def test_so_is_what_only_the_second_job_prepares(make_cluster: MakeCluster) -> None:
    prepare = "if step == 1: edit('made', '12')"
    read = "first_in('made', 'beside') if step else 12"
    assert_asks(study_of(make_cluster, prepare, read), "made", "kept")


def test_a_preparation_may_insist_on_new_names(make_cluster: MakeCluster) -> None:
    prepare = (
        "os.mkdir('own[1]'); log = open('listing', 'x'); os.symlink('beside', 'current'); "
        "edit(f'job-{os.getpid()}.out', '')"
    )
    read = "edit(f'own[1]/at-{step / 2:g}', '') or print(step, file=log, flush=True) or 12"
    assert_whole(cluster := study_of(make_cluster, prepare, read, continued_inputs="fresh"))
    listings = [(cluster.dir / f"runs/0/{job}/listing").read_text() for job in (1, 2, 3)]
    assert listings == ["0\n", "1\n", "2\n"]


LISTED = "first_in(Path('{}').read_text(), 'beside')"


@pytest.mark.parametrize(
    "prepare, read",
    [
        ("edit('case/deck', os.path.abspath('case/wet'))", LISTED.format("case/deck")),
        ("edit('made', os.path.abspath('case/wet'))", LISTED.format("made")),
        ("os.symlink(os.path.abspath('case/wet'), 'made')", "first_in('made', 'beside')"),
    ],
    ids=["edited", "new", "link"],
)
def test_a_kept_file_that_spells_the_work_directory_stays_true(
    make_cluster: MakeCluster, prepare: str, read: str
) -> None:
    assert_whole(study_of(make_cluster, f"if step == 0: {prepare}", read, continued_inputs="kept"))


@pytest.mark.parametrize("rule", ["kept", "fresh"])
@pytest.mark.parametrize("runs_is_a_link", [False, True])
def test_every_job_has_the_same_path(
    make_cluster: MakeCluster, rule: str, runs_is_a_link: bool
) -> None:
    prepare = "path = checkpoint.with_name('path')\nif step == 0: path.write_text(os.getcwd())"
    read = "12 if path.read_text() == os.getcwd() else 1"
    cluster = study_of(make_cluster, prepare, read, continued_inputs=rule)
    if runs_is_a_link:
        cluster.up().down()
        (scratch := cluster.home.parent / "scratch").mkdir(mode=0o700)
        shutil.rmtree(cluster.dir / "runs", ignore_errors=True)
        (cluster.dir / "runs").symlink_to(scratch)
    assert_whole(cluster)


def test_a_template_has_each_jobs_values_and_the_first_jobs_time(make_cluster: MakeCluster) -> None:
    prepare = "if step == 0: edit('made', '')"
    read = (
        "12 * (first_in('form/job') == attempt) "
        "* (os.stat('form/job').st_mtime_ns <= os.stat('made').st_mtime_ns)"
    )
    cluster = study_of(make_cluster, prepare, read, continued_inputs="kept")
    (cluster.home / "form/job").write_text("{attempt}")
    assert_whole(cluster)


@pytest.mark.ordinary
def test_a_job_may_clear_away_logs_and_make_a_read_only_folder(make_cluster: MakeCluster) -> None:
    prepare = (
        "os.system('rm -f *.log')\n"
        "if step == 0: os.mkdir('tables'); edit('tables/a', '12'); os.chmod('tables', 0o555)"
    )
    assert_whole(study_of(make_cluster, prepare, "first_in('tables/a')", continued_inputs="kept"))


RAIN = "first_in('../outside/' + 'RAIN'.lower())"


def study_with_edited_rain(make_cluster: MakeCluster, prepare: str, read: str) -> Cluster:
    """Nothing names that file. Run 0 has counted before the edit, and run 1 has yet to begin."""
    cluster = study_of(make_cluster, prepare, read, command=[sys.executable, "solver.py"])
    with open(cluster.home / "solver.py", "a") as script:
        script.write("first_in('../outside/deck')\n")
    cluster.revise({"runs": {"max_attempts": 3}})
    (cluster.home / "../outside/rain").write_text("12")
    cluster.run()
    (cluster.home / "../outside/rain").write_text("50")
    cluster.revise({"runs": {"count": 2}})
    return cluster


def assert_refuses_the_rain(cluster: Cluster) -> None:
    done = cluster.run(check=False)
    said = " ".join((done.stdout + done.stderr).split())
    assert done.returncode != 0 and "outside/rain was changed" in said
    assert "1 of 2 runs counted" in said


def test_an_edited_input_is_noticed_if_only_the_last_job_reads_it(
    make_cluster: MakeCluster,
) -> None:
    read = f"{RAIN} if step == 2 else 12"
    assert_refuses_the_rain(study_with_edited_rain(make_cluster, "", read))


SPINS_UP = f"""
if not (state := checkpoint.with_name("state")).exists():
    state.write_text(str({RAIN}))
    if (os.environ["QUORRA_RUN"], attempt) == ("1", 1):
        os.system("mkdir $WAITS; while [ -d $WAITS ]; do sleep 0.1; done")
    sys.exit(75)
"""


def test_so_is_one_that_a_job_read_before_its_launcher_was_killed(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    cluster = study_with_edited_rain(make_cluster, SPINS_UP, "first_in(state)")
    cluster.environment["WAITS"] = str(waits := tmp_path / "waits")
    cluster.start_run()
    wait_until(waits.exists, "the first job's checkpoint")
    cluster.kill_everything()
    waits.rmdir()
    assert_refuses_the_rain(cluster)


def test_a_template_that_is_a_python_module_has_each_jobs_values(make_cluster: MakeCluster) -> None:
    prepare = "sys.dont_write_bytecode = False\nfrom form import job"
    cluster = study_of(make_cluster, prepare, "12 * (job.ATTEMPT == attempt)")
    (cluster.home / "form/job.py").write_text("ATTEMPT = {attempt}")
    assert_whole(cluster)


def test_fresh_inputs_have_the_hard_links_that_the_last_job_broke(
    make_cluster: MakeCluster,
) -> None:
    prepare = "Path('case/deck').write_text('12') if step else os.remove('case/deck')"
    read = "first_in('case/twin') if step else 12"
    cluster = study_of(make_cluster, prepare, read, continued_inputs="fresh")
    (cluster.home / "case/twin").hardlink_to(cluster.home / "case/deck")
    assert_whole(cluster)


def stopped_after_one_job(make_cluster: MakeCluster, read: str) -> Cluster:
    cluster = study_of(make_cluster, "edit('made', '')", read)
    assert "continued_inputs" in cluster.run(check=False).stderr
    cluster.revise({"runs": {"continued_inputs": "fresh"}})
    return cluster


@pytest.mark.xfail(strict=True, reason="the run's tree has the project's old path")
def test_a_run_keeps_its_checkpoint_if_the_project_is_renamed(make_cluster: MakeCluster) -> None:
    cluster = stopped_after_one_job(make_cluster, "12 if attempt == step + 1 or step else 1")
    cluster.home = cluster.home.rename(cluster.home.with_name("renamed"))
    cluster.dir, cluster.study_file = cluster.home / "study", cluster.home / "study.toml"
    cluster.run()
    assert saved(cluster)["depth_max"].values[:, 0].tolist() == [12] * 3


@pytest.mark.xfail(strict=True, reason="only edited files are renewed in a run's tree")
def test_a_later_job_lacks_an_input_that_was_removed_from_the_same_model(
    make_cluster: MakeCluster,
) -> None:
    cluster = stopped_after_one_job(make_cluster, "1 if os.path.exists('case/wet') else 12")
    (cluster.home / "case/wet").unlink()
    cluster.run("--same-model")
    assert saved(cluster)["depth_max"].values[1:, 0].tolist() == [12] * 2
