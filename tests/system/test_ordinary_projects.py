"""Batch jobs, logs and a look at a running attempt neither stop a study nor change its results."""

import py_compile
import subprocess
import sys
import time

import pytest

from support.cluster import Cluster, MakeCluster
from support.launched import attempts_started, manifest_of, said
from support.open_bugs import is_open
from system.test_work_dirs import WAITS, assert_each_run_sent_its_number, study_of, wait_for_all

BY_THE_SUBMIT_FOLDER = """
offset = pathlib.Path(os.environ["SLURM_SUBMIT_DIR"], "offset")
value = int(offset.read_text()) if offset.exists() else 0
offset.write_text("8")
send(run + value - 7)
"""


@pytest.mark.parametrize("folder", ["..", "../jobs", "case"])
def test_the_submit_folder_need_not_be_the_study_files(
    make_cluster: MakeCluster, folder: str
) -> None:
    cluster = study_of(make_cluster, BY_THE_SUBMIT_FOLDER)
    (submitted_in := (cluster.home / folder).resolve()).mkdir(exist_ok=True)
    (submitted_in / "offset").write_text("7")
    cluster.environment["SLURM_SUBMIT_DIR"] = str(submitted_in)
    cluster.run()
    assert_each_run_sent_its_number(cluster)
    assert (submitted_in / "offset").read_text() == "7"


@pytest.mark.parametrize("project", ["$PBS_O_WORKDIR", "$(git rev-parse --show-toplevel)"])
def test_results_at_the_projects_top_are_not_deleted(
    make_cluster: MakeCluster, project: str
) -> None:
    lines = f"os.system('echo 1 > {project}/peak')\nsend(run)"
    cluster = study_of(make_cluster, lines, remove_work_dirs=True)
    subprocess.run(["git", "init", "-q", cluster.home], check=True)
    cluster.environment["PBS_O_WORKDIR"] = str(cluster.home)
    assert "may be results" in " ".join(cluster.run().stdout.split())
    assert len(list(cluster.dir.glob("runs/*/1/peak"))) == 2


def test_the_studys_own_output_is_no_part_of_its_model(make_cluster: MakeCluster) -> None:
    cluster = study_of(make_cluster, "send(run)", count=1, links=["."])
    (cluster.home / "output.txt").write_text(cluster.run().stdout)
    cluster.revise({"runs": {"count": 2}})
    cluster.run()
    assert_each_run_sent_its_number(cluster)


@pytest.mark.parametrize("name", ["slurm-2.out", "study.sbatch"])
def test_nor_is_the_batch_job_that_resumes_it(make_cluster: MakeCluster, name: str) -> None:
    cluster = study_of(make_cluster, "send(run)", count=1)
    cluster.run()
    (cluster.home / "case" / name).write_text("module load quorra\n")
    cluster.revise({"runs": {"count": 2}})
    cluster.run()
    assert_each_run_sent_its_number(cluster)


@pytest.mark.parametrize(
    "file, lines",
    [
        ("../lib/k.py", 'sys.path += [str(pathlib.Path(__file__).parents[1] / "lib")]\nimport k'),
        ("../k/__init__.py", 'sys.path += [".."]\nimport k'),
        ("../k.py", 'sys.path += [".."]\nimport k'),
        ("lib/k.sh", 'os.system("for part in lib/*.sh; do . $part; done")'),
    ],
)
def test_but_a_module_is_however_it_is_found(
    make_cluster: MakeCluster, file: str, lines: str
) -> None:
    cluster = study_of(make_cluster, lines + "\nsend(run)", count=1)
    (module := (cluster.home / file).resolve()).parent.mkdir(exist_ok=True)
    module.write_text("K=1\n")
    cluster.run()
    module.write_text("K=22\n")
    cluster.revise({"runs": {"count": 2}})
    assert f"{module.name} was changed" in cluster.run(check=False).stderr


def study_that_is_looked_at(make_cluster: MakeCluster) -> Cluster:
    cluster = study_of(make_cluster, WAITS + "send(run)")
    (cluster.home / "notes.txt").write_text("no input")
    running = cluster.start_run()
    wait_for_all(cluster, "ready")
    subprocess.run(["ls", "-lL"], cwd=cluster.dir / "runs/0/1", capture_output=True)
    (cluster.home / "go").touch()
    assert running.wait(120) == 0, said(cluster)
    return cluster


def test_a_look_at_a_running_attempt_does_not_stop_the_study(make_cluster: MakeCluster) -> None:
    assert_each_run_sent_its_number(study_that_is_looked_at(make_cluster))


def test_an_unnamed_input_stops_a_large_study_soon(make_cluster: MakeCluster) -> None:
    cluster = study_of(make_cluster, 'send(os.path.exists("rain"))', count=200)
    (cluster.home / "rain").write_text("1")
    assert 'links = ["rain"]' in cluster.run(check=False).stderr
    assert len(attempts_started(cluster)) < 30


ASKS_GIT = """
questions = ["describe --always --dirty | grep dirty", "-C case status -s", "diff --quiet || echo"]
assert [bool(os.popen("git " + each).read()) for each in questions] == [{}] * 3
send(run)
"""


@pytest.mark.parametrize("is_dirty", [False, True])
def test_a_checkout_is_as_clean_for_its_runs_as_it_is_by_hand(
    make_cluster: MakeCluster, is_dirty: bool
) -> None:
    cluster = study_of(make_cluster, ASKS_GIT.format(is_dirty))
    (cluster.home / "notes.txt").write_text("no input")
    (cluster.home / "survey").mkdir()
    (cluster.home / "survey/levels.csv").write_text("nor is this")
    commit = "git init && git add . && git -c user.name=a -c user.email=a@example.org commit -m a"
    subprocess.run(commit, shell=True, cwd=cluster.home, check=True, capture_output=True)
    if is_dirty:
        (cluster.home / "notes.txt").write_text("still no input")
    cluster.run()
    assert_each_run_sent_its_number(cluster)


def test_runs_may_append_to_a_table_among_their_inputs_by_its_absolute_path(
    make_cluster: MakeCluster,
) -> None:
    lines = 'print(run, file=open(home / "case/peaks.csv", "a"), flush=True)\nsend(run)'
    cluster = study_of(make_cluster, lines, count=1)
    cluster.run()
    cluster.revise({"runs": {"count": 2}})
    cluster.run()


@pytest.mark.parametrize(
    "file, use",
    [
        ("rough.py", '__import__("ROUGH".lower())'),
        ("lib/rough.sh", 'os.system(". lib/ROUGH.SH".lower())'),
        ("../rough", 'open("../ROUGH".lower()).read()'),
    ],
)
def test_an_edit_of_a_file_that_no_script_spells_mixes_no_models(
    make_cluster: MakeCluster, file: str, use: str
) -> None:
    cluster = study_of(make_cluster, use + "\nsend(run)", count=1)
    (used := (cluster.home / file).resolve()).parent.mkdir(exist_ok=True)
    used.write_text("K=1\n")
    cluster.run()
    used.write_text("K=22\n")
    if used.suffix == ".py":
        py_compile.compile(str(used))
    cluster.revise({"runs": {"count": 2}})
    assert f"{used.name} was changed" in " ".join(cluster.run(check=False).stderr.split())
    assert manifest_of(cluster) == [0]
    cluster.quorra("run", cluster.study_file, "--same-model")
    assert_each_run_sent_its_number(cluster)


def test_an_edit_of_a_file_that_no_run_opens_costs_nothing(make_cluster: MakeCluster) -> None:
    lines = '[file.stat() for file in pathlib.Path("VIEWS".lower()).iterdir()]\nsend(run)'
    cluster = study_of(make_cluster, lines)
    for count in 1, 2:
        (cluster.home / "views").mkdir(exist_ok=True)
        (cluster.home / "views/plot.py").write_text(f"print({10**count})")
        cluster.revise({"runs": {"count": count}})
        cluster.run()
    assert attempts_started(cluster) == [(0, 1), (1, 1)]


@pytest.mark.parametrize("use", ['os.path.exists("case/levee")', 'len(os.listdir("case"))'])
def test_a_new_input_is_refused_once_a_run_uses_it(make_cluster: MakeCluster, use: str) -> None:
    cluster = study_of(make_cluster, f"send({use})", count=1)
    cluster.run()
    (cluster.home / "case/levee").write_text("1")
    cluster.revise({"runs": {"count": 2}})
    assert "levee was added" in " ".join(cluster.run(check=False).stderr.split())
    assert manifest_of(cluster) == [0]


CHECKS_OUT = """
assert os.system("git checkout -q {branch}") == 0
send(run + int(open("case/levee").read()) - {height})
"""


UNSPELT = is_open("a run has its own repository only if a script spells git")


@pytest.mark.parametrize(
    "branch, height, program",
    [("base", 0, "git"), ("raised", 20, "git"), pytest.param("raised", 20, "$VCS", marks=UNSPELT)],
)
def test_a_run_checks_a_branch_out_for_itself(
    make_cluster: MakeCluster, branch: str, height: int, program: str
) -> None:
    lines = CHECKS_OUT.format(branch=branch, height=height).replace("git", program)
    cluster = study_of(make_cluster, lines, concurrency=1)
    cluster.environment["VCS"] = "git"

    def git(*words: str) -> str:
        command = ["git", "-c", "user.name=a", "-c", "user.email=a@example.org", *words]
        return subprocess.check_output(command, cwd=cluster.home, text=True).strip()

    (cluster.home / "case/levee").write_text("0")
    git("init", "-q", "-b", "base")
    git("add", "case")
    git("commit", "-qm", "As built")
    git("checkout", "-qb", "raised")
    (cluster.home / "case/levee").write_text("20")
    git("commit", "-qam", "Raise the levee")
    git("checkout", "-q", "base")
    cluster.run()
    assert_each_run_sent_its_number(cluster)
    assert git("status", "-sb", "-uno") == "## base"


@pytest.mark.parametrize(
    "make_case",
    [
        "git -C ../first worktree add -f $PWD/case base",
        "git clone --bare ../first ../bare && git -C ../bare worktree add $PWD/case base",
        "git init && git -c protocol.file.allow=always submodule add $PWD/../first case",
    ],
    ids=["worktree", "worktree of a bare repository", "submodule"],
)
@pytest.mark.parametrize("key", ["links", "templates"])
def test_so_does_one_whose_repository_is_elsewhere(
    make_cluster: MakeCluster, make_case: str, key: str
) -> None:
    lines = CHECKS_OUT.format(branch="raised", height=20).replace("git", "git -C case")
    cluster = study_of(make_cluster, lines, concurrency=1, **{key: ["case"]})
    script = f"""set -e; rmdir case; git init -b base ../first
        (cd ../first; git config user.name a; git config user.email a@example.org
        echo 0 >levee; git add levee; git commit -m built; git checkout -b raised
        echo 20 >levee; git commit -am raised; git checkout base)
        {make_case}"""
    subprocess.run(script, shell=True, cwd=cluster.home, check=True)
    cluster.run()
    assert_each_run_sent_its_number(cluster)
    state = "git branch --show-current; git status -s"
    assert subprocess.check_output(state, shell=True, cwd=cluster.home / "case") == b"base\n"


ROOT = 'ROOT=$(cd "$(dirname "$0")/.." && pwd)\n'


@pytest.mark.parametrize(
    "file, wrapper, environment",
    [
        ("../model/k.sh", ". ../model/k.sh", {}),
        ("../model/k.sh", ROOT + '. "$ROOT/model/k.sh"', {}),
        ("flood model.sh", '. "./flood model.sh"', {}),
        ("../Model Data/k.sh", '. "../Model Data/k.sh"', {}),
        ("k.sh", ". ./$MODEL", {"MODEL": "k.sh"}),
    ],
    ids=["plain", "root", "space", "folder with a space", "variable"],
)
def test_an_edit_of_what_a_wrapper_calls_is_refused(
    make_cluster: MakeCluster, file: str, wrapper: str, environment: dict[str, str]
) -> None:
    command = ["sh", "wrapper.sh", sys.executable, "solver.py", "{home}"]
    lines = 'send(os.environ["K"])'
    cluster = study_of(make_cluster, lines, count=1, command=command, environment=environment)
    (cluster.home / "wrapper.sh").write_text(f'set -e\n{wrapper}\nexec "$@"\n')
    (code := (cluster.home / file).resolve()).parent.mkdir(exist_ok=True)
    code.write_text("export K=1\n")
    cluster.run()
    code.write_text("export K=22\n")
    cluster.revise({"runs": {"count": 2}})
    assert f"{code.name} was changed" in cluster.run(check=False).stderr


def test_so_is_one_of_a_module_beside_a_script_with_a_full_path(make_cluster: MakeCluster) -> None:
    cluster = study_of(make_cluster, "import physics\nsend(physics.K)", count=1)
    (folder := cluster.home.parent / "model").mkdir(exist_ok=True)
    script = (cluster.home / "solver.py").rename(folder / "solver.py")
    (folder / "physics.py").write_text("K = 1\n")
    cluster.revise({"runs": {"command": [sys.executable, str(script), "{home}"]}})
    cluster.run()
    (folder / "physics.py").write_text("K = 22\n")
    cluster.revise({"runs": {"count": 2}})
    assert "physics.py was changed" in cluster.run(check=False).stderr


@pytest.mark.parametrize("tile", ["dem.w45200n20600.asc", "dem.e45200n20600.asc"])
def test_a_tile_is_no_jobs_log(make_cluster: MakeCluster, tile: str) -> None:
    lines = 'send(run + len(list(pathlib.Path().glob("dem.*.asc"))) - 1)'
    cluster = study_of(make_cluster, lines, links=["."])
    (cluster.home / tile).write_text("1\n")
    cluster.run()
    assert_each_run_sent_its_number(cluster)


def test_a_trial_by_hand_takes_no_file_from_the_runs(make_cluster: MakeCluster) -> None:
    lines = f'out = open("balance.txt", "w")\n{WAITS}\nout.write("kept")\nout.close()\nsend(run)'
    running = (cluster := study_of(make_cluster, lines)).start_run()
    wait_for_all(cluster, "ready")
    for change in "touch", "rm":  # a trial's output is empty until it is flushed
        subprocess.run([change, "balance.txt"], cwd=cluster.home, check=True)
        time.sleep(1)  # in which it might be passed on
    (cluster.home / "go").touch()
    assert running.wait(120) == 0
    assert [file.read_text() for file in cluster.dir.glob("runs/*/1/balance.txt")] == ["kept"] * 2
