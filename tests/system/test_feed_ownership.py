"""`quorra feed` sends only files that are provably this attempt's output."""

import os
import shutil
import subprocess
import sys
import tarfile
import time
from pathlib import Path
from typing import Any

import h5py
import numpy as np
import pytest

from quorra import BadInput
from quorra.feed import sharing
from quorra.feed.ownership import Afterwards, Ownership, Reserved
from quorra.feed.sharing import time_on_disk
from support.cluster import QUORRA, Cluster, MakeCluster
from support.given_values import counted_runs
from support.solver_processes import environment_of
from system.test_feed_mistakes import KEPT, TRUE, WRITER, assert_control, write_mesh


@pytest.fixture
def job(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> dict[str, Any]:
    """Of run 1, which is in its work directory, study/runs/1/1 below the study file's folder."""
    (work_dir := tmp_path / "study/runs/1/1").mkdir(parents=True)
    (tmp_path / "study/secret").touch()
    monkeypatch.chdir(work_dir)
    monkeypatch.setenv("QUORRA_RUN", "1")
    launch = {"work_dir": work_dir, "home": str(tmp_path), "is_feed_alone": False}
    launch |= {"command": ["sh", "job.sh"], "templates": [], "links": []}
    return {"dir": tmp_path / "study", "own_files": False, "launch": launch}


def made(path: Any, age: float | None = None) -> Path:
    (path := Path(path)).parent.mkdir(parents=True, exist_ok=True)
    path.touch()
    if age:
        os.utime(path, (time.time() - age,) * 2)
    return path


def is_sent(ownership: Ownership, file: Path) -> bool:
    try:
        ownership.check_is_own(file)
        ownership.check_is_new(file)
    except BadInput as refusal:
        assert "--own-files" in str(refusal)
        return False
    return True


def test_a_file_must_really_be_in_the_work_directory(job: Any, tmp_path: Path) -> None:
    ownership, shared = Afterwards(job, {}), made(tmp_path / "shared/out.h5")
    os.symlink(shared.parent, "folder")
    os.symlink(shared, "soft.h5")
    os.link(shared, "hard.h5")
    os.symlink(made("results/own.h5"), "latest.h5")
    os.link("results/own.h5", "twice.h5")
    for name in "results/own.h5", "latest.h5", "twice.h5":
        assert is_sent(ownership, Path(name)), name
    for name in "folder/out.h5", "soft.h5", "hard.h5", str(shared), str(made("../../0/1/out.h5")):
        assert not is_sent(ownership, Path(name)), name


@pytest.mark.parametrize(
    "pattern, file, is_own",
    [
        ("run-{run}/out.h5", "run-1/out.h5", True),
        ("run-{run}/out.xdmf", "run-1/data/arrays.h5", True),
        ("out-{run}.xdmf", "out-1.h5", True),
        ("step*/out_{run}_*.vtu", "step7/out_1_3.vtu", True),
        ("out-{run}.xdmf", "arrays.h5", False),
        ("out-{run}.xdmf", "out-10.h5", False),
        ("out-{run}*.vtu", "out-1.vtu", False),
        ("out-*{run}.vtu", "out-21.vtu", False),
        ("run-{run}/../out.h5", "run-1/../out.h5", False),
        ("run-1/out.h5", "run-1/out.h5", False),
        ("flow_0001.h5", "flow_0001.h5", False),
        ("tmp.AbCdEf1234/out.h5", "tmp.AbCdEf1234/out.h5", False),
    ],
)
@pytest.mark.parametrize("filled_by", ["feed", "argument", "line", "template", "feed, by hand"])
def test_only_a_written_placeholder_names_a_run(
    job: Any, tmp_path: Path, pattern: str, file: str, is_own: bool, filled_by: str
) -> None:
    given = f"{tmp_path}/{pattern}"
    if filled_by == "feed, by hand":
        del job["launch"]
    elif filled_by != "feed":
        given, line = given.replace("{run}", "1"), f'quorra feed --field "depth=$AT/{pattern}":H'
        (script := made(tmp_path / "case/job.sh")).write_text(line)
        job["launch"] |= {
            "argument": {"command": ["quorra", "feed", "--field", f"depth={{home}}/{pattern}:H"]},
            "line": {"command": ["sh", "-c", f"solve {{run}} && {line}"]},
            "template": {"templates": [script.parent]},
        }[filled_by]
    assert is_sent(Afterwards(job, {"depth": given}), made(tmp_path / file)) == is_own


def test_a_path_that_names_the_run_may_not_lead_to_what_all_share(job: Any, tmp_path: Path) -> None:
    os.symlink(made(tmp_path / "shared/out.h5").parent, tmp_path / "run-1")
    os.symlink(tmp_path, "scratch")
    for folder, is_own in ("run", False), ("own", True):
        ownership = Afterwards(job, {"depth": f"scratch/{folder}-{{run}}/out.h5"})
        assert is_sent(ownership, made(f"scratch/{folder}-1/out.h5")) == is_own


@pytest.mark.parametrize("age", [60, -3600], ids=["old", "dated in the future"])
@pytest.mark.parametrize("brought_by", ["name", "command", "links", "templates", "a script"])
def test_a_copy_of_an_input_is_no_output(
    job: Any, tmp_path: Path, age: float, brought_by: str
) -> None:
    original = made(tmp_path / ("out.h5" if brought_by == "name" else "far/case/trial.h5"), age)
    if brought_by in ("name", "a script"):
        work_dir = Path.cwd()
        likeness = f"{original.stat().st_size} {int(original.stat().st_mtime)}"
        made(tmp_path / "trees/1-1/.quorra-inputs").write_text(likeness)
        work_dir.symlink_to(work_dir.rename(tmp_path / "trees/1-1/home"))
    else:
        job["launch"][brought_by] = ["mv far/case own" if brought_by == "command" else "far/case"]
    assert not is_sent(Afterwards(job, {}), Path(shutil.copy2(original, "out.h5")))
    assert is_sent(Afterwards(job, {}), made("out.h5"))


@pytest.mark.parametrize("in_script", [False, True])
@pytest.mark.parametrize(
    "copy, file",
    [
        ("cp -a {home}/case/. .", "out/1.h5"),
        ("rsync -a HOME/case/ own", "own/out/1.h5"),
        ("cp -a {home}/case .", "case/out/1.h5"),
        ("cp -p '{home}'/case/out/* .", "1.h5"),
    ],
)
def test_a_trials_output_is_no_runs_whatever_path_brings_it(
    job: Any, tmp_path: Path, copy: str, file: str, in_script: bool
) -> None:
    line = f"{copy.replace('HOME', str(tmp_path))}; ./solver; quorra feed --field depth={file}"
    (script := tmp_path / "job.sh").write_text(line)
    job["launch"] |= {"templates": [str(script)]} if in_script else {"command": ["sh", "-c", line]}
    shutil.copy2(made(tmp_path / "case/out/1.h5", 60), made(file))
    assert not is_sent(Afterwards(job, {}), Path(file))


@pytest.mark.parametrize("fetch", ["cp -p {home}/kept/{run}/* .", "sh get.sh {home}/kept {run}"])
def test_a_runs_own_results_may_lie_below_a_path_that_all_name(
    job: Any, tmp_path: Path, fetch: str
) -> None:
    job["launch"]["command"] = ["sh", "-c", fetch]
    kept = made(tmp_path / "kept/1/out.h5", 60)
    assert is_sent(Afterwards(job, {}), Path(shutil.copy2(kept, "out.h5")))


@pytest.mark.parametrize("age", [60, -3600], ids=["old", "from a disk whose clock is ahead"])
def test_results_that_keep_their_times_count_unless_others_are_new(job: Any, age: float) -> None:
    ownership = Afterwards(job, {})
    assert is_sent(ownership, unpacked := made("depth.h5", age))
    assert is_sent(ownership, made("speed.h5")) and not is_sent(ownership, unpacked)


@pytest.mark.parametrize("ahead", [-600, 600])
def test_a_scratch_disks_files_are_dated_by_its_own_clock(
    job: Any, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, ahead: int
) -> None:
    """The work directory is 1000 s old by its disk's clock, which is not this one."""
    lag = {Path.cwd(): ahead}
    sharing.clock_ahead.cache_clear()  # the other case may have had the same folders
    monkeypatch.setattr(sharing, "_time_in", lambda folder: time.time() - lag.get(folder, 0))
    os.utime("..", (time.time() - ahead - 1000,) * 2)
    for age, is_new in (990, True), (1010, False):
        ownership = Afterwards(job, {"depth": f"{tmp_path}/scratch/{{run}}.h5"})
        assert is_sent(ownership, made(tmp_path / "scratch/1.h5", age)) == is_new


def test_a_feed_that_is_the_whole_command_sends_an_archive(job: Any, tmp_path: Path) -> None:
    job["launch"]["is_feed_alone"] = True
    ownership = Afterwards(job, {"depth": f"{tmp_path}/archive/{{run}}.h5"})
    assert is_sent(ownership, made(tmp_path / "archive/1.h5", 60))
    assert not is_sent(ownership, Path(shutil.copy2(made(tmp_path / "input.h5", 60), ".")))


def reserved(job: Any, run: int, pattern: Any) -> Reserved:
    os.environ["QUORRA_RUN"] = str(run)
    return Reserved(job, {"depth": str(pattern)}, time_on_disk())


def test_a_path_stays_held_once_the_solver_has_made_its_folder(job: Any, tmp_path: Path) -> None:
    reserved(job, 1, pattern := tmp_path / "scratch/results/out.h5")
    pattern.parent.mkdir(parents=True)
    with pytest.raises(BadInput, match="another run's solver is writing"):
        reserved(job, 2, pattern)


def test_files_of_other_names_need_a_folder_that_no_other_run_has(job: Any, tmp_path: Path) -> None:
    first = reserved(job, 1, tmp_path / "scratch/wet.xdmf")
    assert is_sent(first, arrays := made(tmp_path / "scratch/arrays.h5"))
    second = reserved(job, 2, tmp_path / "scratch/dry.xdmf")
    for ownership, name in (first, "wet"), (second, "dry"):
        assert is_sent(ownership, made(tmp_path / f"scratch/{name}.h5"))
        assert not is_sent(ownership, made(arrays))


def test_a_held_pattern_does_not_take_in_a_longer_number(job: Any, tmp_path: Path) -> None:
    first = reserved(job, 1, tmp_path / "scratch/out-1*.h5")
    reserved(job, 10, tmp_path / "scratch/out-10*.h5")
    assert not is_sent(first, made(tmp_path / "scratch/out-10_0.h5"))


def test_a_placeholder_may_be_in_a_python_template(job: Any, tmp_path: Path) -> None:
    line = f'run(["quorra", "feed", "--field", "depth={tmp_path}/{{run}}.h5"])'
    (script := tmp_path / "job.py").write_text(line)
    job["launch"]["templates"] = [script]
    assert is_sent(Afterwards(job, {"depth": f"{tmp_path}/1.h5"}), made(tmp_path / "1.h5"))


def test_a_path_that_the_study_gives_to_all_its_runs_is_none_of_theirs(job: Any) -> None:
    job["launch"]["command"] = ["quorra", "feed", "--field=depth={home}/out.h5", "--", "solve"]
    file = Path(job["launch"]["home"], "out.h5")
    assert not is_sent(reserved(job, 1, file), made(file))


def launch(make_cluster: MakeCluster, command: list[str], steps: int = 3, **runs: Any) -> Cluster:
    runs = {"count": 2, "concurrency": 2, "max_attempts": 1, "command": command} | runs
    cluster = make_cluster(KEPT | {"steps": steps, "runs": runs})
    cluster.environment["QUORRA_PYTHON"] = sys.executable
    (cluster.home / "writer.py").write_text(WRITER)
    return cluster


def test_by_hand_the_path_must_have_the_placeholder_or_be_vouched_for(
    make_cluster: MakeCluster,
) -> None:
    """Run 1's solver has written flow_0.h5 last, as every run's does."""
    cluster = make_cluster(KEPT).up()

    def feed(run: int, *arguments: str) -> Any:
        options: Any = {"cwd": cluster.home, "env": environment_of(cluster, run), "text": True}
        return subprocess.run([QUORRA, "feed", *arguments], capture_output=True, **options)

    for name, value in ("flow_0", 1), ("own_0", 0):
        with h5py.File(cluster.home / f"{name}.h5", "w") as file:
            file["depth"] = np.full((3, 20), float(value))
    refusal = feed(0, "--field=depth=flow_0.h5")
    assert refusal.returncode == 2 and "{run}" in refusal.stderr and "--own-files" in refusal.stderr
    assert counted_runs(cluster) == []
    feed(0, "--field=depth=own_{run}.h5")
    feed(1, "--field=depth=flow_0.h5", "--own-files")
    for run in range(2):
        assert_control(cluster, run, np.full((3, 20), run))


POOL = """
import multiprocessing.pool, os, sys
getattr(multiprocessing.pool, sys.argv[1])(2).map(os.system, ["sh job.sh 0", "sh job.sh 1"], 1)
"""
DRIVERS = {
    "shell": "for run in 0 1; do (set -- $run; . ./job.sh) & done; wait",
    "xargs": "seq 0 1 | xargs -n1 -P2 sh job.sh",
    "threads": f"{sys.executable} drive.py ThreadPool",
    "forks": f"{sys.executable} drive.py Pool",
}


@pytest.mark.parametrize("driver", DRIVERS)
@pytest.mark.parametrize(
    "file, fed, counts",
    [
        ("model_0/out.h5", "$file", False),
        ("run_$1/out.h5", "run_{run}/out.h5", True),
        ("$(mktemp -d -p .)/out.h5", "$file --own-files", True),
    ],
    ids=["shared", "named", "temporary"],
)
def test_runs_of_a_pool_or_a_shell_do_not_feed_each_others_files(
    make_cluster: MakeCluster, driver: str, file: str, fed: str, counts: bool
) -> None:
    """Run 1 writes after run 0, and only then is either fed."""
    cluster = make_cluster(KEPT).up()
    (cluster.home / "writer.py").write_text(WRITER)
    (cluster.home / "drive.py").write_text(POOL)
    (cluster.home / "job.sh").write_text(
        "after() { until [ -e $1 ]; do sleep 0.1; done; }\n"
        f"file={file}; mkdir -p $(dirname $file); [ $1 = 0 ] || after wrote0\n"
        f"{sys.executable} writer.py $file $1; touch wrote$1; after wrote1\n"
        f"QUORRA_RUN=$1 {QUORRA} feed --field depth={fed}; echo $? >code$1\n"
    )
    options: Any = {"cwd": cluster.home, "env": environment_of(cluster, 0), "text": True}
    del options["env"]["QUORRA_RUN"]
    done = subprocess.run(DRIVERS[driver], shell=True, capture_output=True, **options)
    codes = [int((cluster.home / f"code{run}").read_text()) for run in range(2)]
    assert codes == [0 if counts else 2] * 2, done.stderr
    if counts:
        for run in range(2):
            assert_control(cluster, run, np.full((3, 20), run))
    else:
        assert counted_runs(cluster) == [] and done.stderr.count("--own-files") == 2, done.stderr


@pytest.mark.ordinary
@pytest.mark.parametrize(
    "file, option, counts",
    [
        ("out.h5", "", True),
        ("$SCRATCH/out-{run}.h5", "", True),
        ("$SCRATCH/out-$QUORRA_RUN.h5", "--own-files", True),
        ("$SCRATCH/flow_0.h5", "", False),
        ("{home}/out.h5", "", False),
    ],
)
def test_launched_runs_feed_only_their_own_files(
    make_cluster: MakeCluster, tmp_path: Path, file: str, option: str, counts: bool
) -> None:
    solver = f"HDF5_USE_FILE_LOCKING=FALSE {sys.executable} writer.py {file} {{run}}"
    line = f"{solver}; {QUORRA} feed {option} --field depth={file}"
    cluster = launch(make_cluster, ["sh", "-c", line], environment={"SCRATCH": str(tmp_path)})
    done = cluster.up().run(check=False)
    assert len(counted_runs(cluster)) == 2 * counts, done.stderr
    assert counts or "may hold another run's values" in done.stdout + done.stderr
    for run in counted_runs(cluster):
        assert_control(cluster, run, np.full((3, 20), run))


@pytest.mark.parametrize("choice, steps", [("@last", 1), ("", 3)])
def test_what_a_dead_attempt_has_left_does_not_complete_the_next(
    make_cluster: MakeCluster, tmp_path_factory: pytest.TempPathFactory, choice: str, steps: int
) -> None:
    """Each first attempt dies. Then run 0 replaces every step, run 1 some, and run 2 none."""
    at = f"{tmp_path_factory.mktemp('scratch')}/run-{{run}}"
    line = (
        f"mkdir -p {at}; [ {{attempt}} = 1 ] && cp {{home}}/wrong/* {at} && sleep 0.1 && exit 1; "
    )
    line += "case {run} in 0) n='0 1 2';; 1) n='0 1';; *) n=;; esac; "
    line += f"for i in $n; do cp {{home}}/right/out-$i.vtu {at}; done; "
    line += f"{QUORRA} feed --field 'depth={at}/out-*.vtu:H{choice}'"
    runs = {"count": 3, "max_attempts": 2, "stop_early": False}
    cluster = launch(make_cluster, ["sh", "-c", line], steps, **runs)
    for folder, sign in ("right", 1), ("wrong", -1):
        (cluster.home / folder).mkdir()
        for step, values in enumerate(TRUE):
            write_mesh(cluster.home / folder / f"out-{step}.vtu", sign * values)
    cluster.up().run(check=False)
    assert counted_runs(cluster) == [0]
    assert_control(cluster, 0, TRUE[-steps:])


@pytest.mark.parametrize("brought_by", ["templates", "links"])
def test_a_trials_file_among_the_inputs_is_not_the_runs_output(
    make_cluster: MakeCluster, brought_by: str
) -> None:
    """Only run 0's solver replaces it."""
    line = "[ {run} = 1 ] || cp {home}/right.vtu case/out.vtu; "
    line += f"{QUORRA} feed --field depth=case/out.vtu:H"
    cluster = launch(make_cluster, ["sh", "-c", line], 1, **{brought_by: ["case"]})
    (cluster.home / "case").mkdir()
    write_mesh(cluster.home / "case/out.vtu", -TRUE[0])
    write_mesh(cluster.home / "right.vtu", TRUE[0])
    done = cluster.up().run(check=False)
    assert 1 not in counted_runs(cluster) and "before this attempt" in done.stdout + done.stderr
    assert_control(cluster, 0, TRUE[:1])


@pytest.mark.parametrize("option, counts", [([], False), (["--own-files"], True)])
def test_a_link_that_the_solver_makes_does_not_evade_the_reservation(
    make_cluster: MakeCluster, tmp_path: Path, option: list[str], counts: bool
) -> None:
    at = tmp_path / ("run-{run}" if counts else "shared")
    line = f"mkdir -p {at}; ln -s {at} out; {sys.executable} writer.py out/out.h5 {{run}}"
    command = ["quorra", "feed", "--field", "depth=out/out.h5", *option, "--", "sh", "-c", line]
    cluster = launch(make_cluster, command)
    cluster.environment["HDF5_USE_FILE_LOCKING"] = "FALSE"
    done = cluster.up().run(check=False)
    assert len(counted_runs(cluster)) == 2 * counts, done.stderr
    assert counts or "which is really" in done.stdout + done.stderr


@pytest.mark.ordinary
@pytest.mark.parametrize(
    "fetch", ["tar xf {home}/kept/{run}.tar", "cp -p {home}/kept/{run}.h5 out.h5"]
)
def test_a_script_may_unpack_or_copy_results_with_their_old_times(
    make_cluster: MakeCluster, fetch: str
) -> None:
    cluster = launch(make_cluster, ["sh", "-c", f"{fetch} && {QUORRA} feed --field depth=out.h5"])
    (kept := cluster.home / "kept").mkdir()
    for run in range(2):
        with h5py.File(kept / f"{run}.h5", "w") as file:
            file["depth"] = np.full((3, 20), float(run))
        with tarfile.open(kept / f"{run}.tar", "w") as archive:
            archive.add(made(kept / f"{run}.h5", 60), "out.h5")
    cluster.up().run()
    for run in range(2):
        assert_control(cluster, run, np.full((3, 20), run))
