"""Whoever can write a folder above a study can put their own in its place, at any moment."""

import contextlib
import json
import os
import re
import shlex
import subprocess
import sys
from pathlib import Path

import pytest

from audit.rig.stranger import NOBODY, stranger_runs
from support.cluster import QUORRA, TIMEOUT_S, MakeCluster, wait_until
from support.preload import HOLD, FailingCalls
from support.studies import check_file, synthetic_study

pytestmark = pytest.mark.among_strangers


def below_a_common_folder(cluster):
    """Its directory is `study` in the folder that this returns, which anyone can write."""
    common = cluster.home / "common"
    common.mkdir()
    common.chmod(0o777)
    cluster.dir = common / "study"
    return common


@contextlib.contextmanager
def exchanged(ours: Path, *their_folders: str):
    """The stranger's folder has the name meanwhile. Afterwards it is the one that was yielded."""
    theirs, aside = ours.with_name("theirs"), ours.with_name("aside")
    stranger_runs("mkdir", "-p", theirs, *(theirs / folder for folder in their_folders))
    stranger_runs("sh", "-ec", 'mv "$1" "$3"; mv "$2" "$1"', "-", ours, theirs, aside)
    try:
        yield theirs
    finally:
        stranger_runs("sh", "-ec", 'mv "$1" "$2"; mv "$3" "$1"', "-", ours, theirs, aside)


A_STUDYS_LIFE = """
set -e
quorra run study.toml --dir STUDY --data-dir DATA
"$PYTHON" -c 'import quorra; quorra.open("STUDY")["depth"].load()'
quorra up study.toml --dir STUDY --group 0
"$PYTHON" -c 'import quorra; quorra.open("STUDY")["depth"].load()'
quorra invite STUDY/invitation --dir STUDY
quorra server --invitation STUDY/invitation --dir STUDY2 --host 127.0.0.2
quorra status --dir STUDY
quorra export --dir STUDY STUDY/maps.xdmf
quorra down --dir STUDY
quorra restore --dir STUDY --force
quorra down --dir STUDY
"""


def test_no_process_reads_or_changes_a_studys_files_by_their_names(make_cluster):
    """So there is no moment to choose. A folder itself is made, and opened to be checked."""
    study = make_cluster(synthetic_study(2, changes={"runs": {"templates": ["input.txt"]}}))
    (study.home / "input.txt").write_text("{run}")
    study.dir = study.home / "STUDY"
    study.dir.mkdir(0o700)
    (study.home / "SCRATCH").mkdir(0o700)
    (study.dir / "runs").symlink_to(study.home / "SCRATCH")
    variables = {"PATH": f"{QUORRA.parent}:{os.environ['PATH']}", "PYTHON": sys.executable}
    trace = study.home / "trace"
    strace = ["strace", "-f", "--seccomp-bpf", "-qq", "-e", "trace=%file", "-o", trace]
    try:
        subprocess.run(
            [*strace, "sh", "-c", A_STUDYS_LIFE],
            cwd=study.home,
            env=study.environment | variables,
            check=True,
            timeout=TIMEOUT_S,
        )
    finally:
        subprocess.run([QUORRA, "down", "--dir", study.home / "STUDY2"])

    # The text of a dead end, or of its door, is only stored. Where the link is made is checked.
    stored = r'(?<=symlink\()"[^"]*/(list-it-in-runs\.links/|\.quorra-opened-places)[^"]*"'
    calls = re.findall(r"^\d+ +(\w+)\((.*)", re.sub(stored, "", trace.read_text()), re.MULTILINE)
    only_looks = re.compile("stat|access|readlink|execve|getcwd")
    within = re.compile(r'"[^"]*(STUDY2?|SCRATCH|DATA/quorra-\w+)/(?!\.?")')
    assert sum("/proc/self/fd/" in arguments for _, arguments in calls) > 100
    assert not {
        f"{call}({arguments}"
        for call, arguments in calls
        if within.search(arguments) and not only_looks.search(call) and "O_PATH" not in arguments
    }


def test_a_job_is_not_started_in_a_strangers_work_directory(make_cluster, tmp_path):
    mark = tmp_path / "mark"
    study = make_cluster({"runs": {"count": 1, "command": ["./job"], "templates": ["job"]}})
    below_a_common_folder(study)
    (study.home / "job").write_text("#!/bin/sh\ntouch ours\n")
    (study.home / "job").chmod(0o755)
    faults = FailingCalls(tmp_path)
    study.environment |= faults.environment
    faults.begin("create", HOLD, "node_launcher", "/solver.log", most=1)
    study.start_run()
    wait_until(faults.struck, "the work directory to be ready")
    with exchanged(study.dir, "runs/0/1"):
        plant = f'printf "#!/bin/sh\\ntouch {mark}\\n" > "$1"; chmod 755 "$1"'
        stranger_runs("sh", "-c", plant, "-", study.dir / "runs/0/1/job")
        faults.end()
        ours = study.dir.with_name("aside") / "runs/0/1/ours"
        wait_until(lambda: mark.exists() or ours.exists(), "the job to run")
    assert not mark.exists()


def test_a_rank_keeps_no_data_in_a_folder_that_was_exchanged_after_its_check(
    make_cluster, tmp_path
):
    study = make_cluster({"server": {"ranks": 1}})
    data = below_a_common_folder(study) / "data"
    study.dir = study.home / "study"
    faults = FailingCalls(tmp_path)
    study.environment |= faults.environment
    study.up("--data-dir", data)
    (folder,) = data.iterdir()
    faults.begin("create", HOLD, "node_rank", "/rank-0.lock", most=1)
    study.kill("rank-0")
    wait_until(faults.struck, "the new rank to have checked its folder")
    with exchanged(data, folder.name) as theirs:
        faults.end()
        study.wait_until_healthy()
    assert not list((theirs / folder.name).iterdir())


# It notes what it is asked to run, and leaves the running to the test.
LAUNCH = """
import json, os, sys, time
if "cat" not in sys.argv:
    with open(sys.argv[1] + ".new", "w") as note:
        json.dump(sys.argv[2:], note)
    os.rename(note.name, sys.argv[1])
time.sleep(60)
"""


@pytest.mark.parametrize("scheduler", ["packed", "packed by ssh", "slurm"])
def test_a_job_on_another_machine_checks_its_work_directory(make_cluster, tmp_path, scheduler):
    mark, note = tmp_path / "mark", tmp_path / "asked"
    launch = [sys.executable, "-c", LAUNCH, str(note)]
    runs = {"count": 1, "command": ["./job"], "templates": ["job"]}
    study = make_cluster({"runs": runs | {"scheduler": scheduler.split()[0]}})
    below_a_common_folder(study)
    (study.home / "job").write_text("#!/bin/sh\ntouch ours\n")
    (study.home / "job").chmod(0o755)
    if scheduler == "slurm":
        for tool, line in {"sbatch": shlex.join(launch), "squeue": ":", "scancel": ":"}.items():
            (study.home / tool).write_text(f'#!/bin/sh\n{line} "$@"\n')
            (study.home / tool).chmod(0o755)
        study.environment["PATH"] = f"{study.home}:{study.environment['PATH']}"
    else:
        study.revise({"runs": {"packed": {"ranks": 1, "launch": launch, "server_cores": 0}}})
        (study.home / "nodes").write_text("a\n")
        study.environment["PBS_NODEFILE"] = str(study.home / "nodes")
    study.start_run()
    wait_until(note.exists, "the job to be handed over")
    study.kill_everything()

    words, work_dir = json.loads(note.read_text()), study.dir / "runs/0/1"
    if scheduler == "slurm":
        options = dict(word.split("=", 1) for word in words if "=" in word)
        line = f"cd {options['--chdir']}; exec >{options['--output']}; {options['--wrap']}"
    else:
        line = " ".join(words) if scheduler == "packed by ssh" else shlex.join(words)

    victim = tmp_path / "victim"
    victim.write_text("precious")
    with exchanged(study.dir, "runs/0/1"):
        plant = f"""cd "$1"; ln -s {victim} solver.log
            for one in job quorra-rank.sh; do
                printf '#!/bin/sh\\ntouch {mark}\\n' > $one; chmod 755 $one
            done"""
        stranger_runs("sh", "-c", plant, "-", work_dir)
        subprocess.run(["sh", "-c", line], cwd="/")
    assert not mark.exists()
    assert victim.read_text() == "precious"
    subprocess.run(["sh", "-c", line], cwd="/", check=True)
    assert (work_dir / "ours").exists()


def test_python_shows_no_maps_of_a_folder_that_was_exchanged(make_cluster):
    """xarray opens the file again whenever it has closed it."""
    import quorra

    study = make_cluster(synthetic_study(2))
    below_a_common_folder(study)
    study.run()
    maps, contents = quorra.open(study.dir), (study.dir / "maps.nc").read_bytes()
    maps.close()
    with exchanged(study.dir):
        (study.dir / "maps.nc").write_bytes(contents)
        with pytest.raises(OSError, match="belongs to another user"):
            maps["depth"].load()
    maps["depth"].load()


def test_a_stranger_at_the_path_that_a_study_has_left_does_not_stop_it(make_cluster):
    study = make_cluster(synthetic_study(2))
    common = below_a_common_folder(study)
    study.run()
    first, study.dir = study.dir, study.dir.rename(common / "moved")
    stranger_runs("mkdir", first)
    stranger_runs("ln", "-s", study.dir / "secret", first / "secret")
    study.run()
    assert sorted(check_file(study)) == [0, 1]


def with_linked_runs(study, target):
    """`target` is spelt from a common folder. Returns that, and a private folder of the owner's."""
    common, private = study.home / "common", study.home / "private"
    common.mkdir()
    common.chmod(0o777)
    private.mkdir(0o700)
    study.dir.mkdir(0o700)
    os.symlink(f"{common}/{target}", study.dir / "runs")
    return common, private


@pytest.mark.parametrize("target", ["mine", "mine/", "mine/runs"])
def test_a_strangers_link_leads_no_launcher_into_another_folder(make_cluster, target):
    study = make_cluster({"runs": {"count": 1, "command": ["true"], "max_attempts": 1}})
    common, private = with_linked_runs(study, target)
    (common / target).mkdir(0o700, parents=True)
    study.up().down()
    (private / "runs").mkdir(0o700)
    stranger_runs("mv", common / "mine", common / "aside")
    stranger_runs("ln", "-s", private, common / "mine")
    refusal = study.run(check=False).stderr
    assert list(private.rglob("*")) == [private / "runs"]
    assert "belongs to another user" in refusal


@pytest.mark.parametrize("plant", ["mv other mine", "ln -s other mine"])
def test_nor_does_a_colleague_who_exchanges_a_folder_above_the_links_target(
    make_cluster: MakeCluster, plant: str
) -> None:
    study = make_cluster(synthetic_study(1))
    lab, _ = with_linked_runs(study, "mine/runs")
    os.chown(lab, 0, NOBODY)
    lab.chmod(0o2775)
    (lab / "mine/runs").mkdir(0o700, parents=True)
    (lab / "other/runs/precious").mkdir(0o700, parents=True)
    study.run()
    stranger_runs("sh", "-ec", f"cd {lab}; mv mine aside; {plant}")
    study.revise({"runs": {"count": 2}})
    refusal = study.run(check=False).stderr
    assert os.listdir(lab / "mine/runs") == ["precious"]
    assert "no longer leads to the folder" in refusal

    # Scratch has been cleaned, and the owner makes the folder anew.
    (lab / "mine").rename(lab / "gone")
    (lab / "mine/runs").mkdir(0o700, parents=True)
    study.run()
    assert sorted(check_file(study)) == [0, 1]


def test_a_strangers_link_in_the_middle_of_a_path_leads_no_command_to_another_study(make_cluster):
    study = make_cluster().up()
    common = study.home / "common"
    common.mkdir()
    common.chmod(0o777)
    stranger_runs("ln", "-s", study.home, common / "mine")
    (study.home / "short").symlink_to("common/mine")

    def quorra(*words):
        command = [QUORRA, *words]
        return subprocess.run(command, cwd=study.home, capture_output=True, text=True)

    for words in (
        ("down", "--dir", "common/mine/study"),
        ("down", "--dir", study.home / "short/study"),
        ("up", study.study_file, "--dir", "common/mine/new/study"),
        ("up", study.study_file, "--dir", "other", "--data-dir", "common/mine/new/data"),
    ):
        assert "a link that belongs to another user" in quorra(*words).stderr
    assert not (study.home / "new").exists()

    # The link of a colleague in a lab's folder, and that of a common folder's owner.
    for owner, mode in (0, 0o2775), (NOBODY, 0o1777):
        os.chown(common, owner, NOBODY)
        common.chmod(mode)
        assert quorra("status", "--dir", "short/study").returncode == 0


def test_a_study_whose_data_is_behind_a_strangers_link_resumes_as_the_refusal_says(make_cluster):
    study = make_cluster(synthetic_study(2))
    (real := study.home / "real").mkdir()
    (common := study.home / "common").mkdir()
    common.chmod(0o1777)
    (common / "lab").symlink_to(real)
    study.run("--data-dir", common / "lab/data")
    os.lchown(common / "lab", NOBODY, NOBODY)
    study.revise({"runs": {"count": 3}})
    assert "quorra restore --data-dir" in study.run(check=False).stderr
    study.quorra("restore", "--data-dir", real / "data")
    study.run()
    assert sorted(check_file(study)) == [0, 1, 2]


@pytest.mark.parametrize("has_a_home", [True, False])
def test_a_command_notices_that_a_stranger_has_exchanged_two_studies(make_cluster, has_a_home):
    """But only by a note in the home, as docs/operating/security.md says."""
    ours, other = make_cluster(), make_cluster()
    if not has_a_home:
        ours.environment["XDG_STATE_HOME"] = str(ours.study_file / "no folder")
    other.dir = below_a_common_folder(ours) / "other"
    for study in ours, other:
        study.up().down()
    swap = 'mv "$1" "$1.aside"; mv "$2" "$1"; mv "$1.aside" "$2"'
    stranger_runs("sh", "-ec", swap, "-", ours.dir, other.dir)
    assert (ours.quorra("up", ours.study_file, check=False).returncode != 0) == has_a_home


@pytest.mark.parametrize("plant", ["mv old mine", "ln -s old mine"])
def test_nor_can_a_colleague_bring_back_an_earlier_study_of_that_name(make_cluster, plant):
    import quorra

    study = make_cluster()
    lab = below_a_common_folder(study)
    os.chown(lab, 0, NOBODY)
    lab.chmod(0o2775)
    study.dir = lab / "mine/study"
    study.up().down()
    (lab / "mine").rename(lab / "old")
    study.up().down()
    stranger_runs("sh", "-ec", f"cd {lab}; mv mine aside; {plant}")
    with pytest.raises(quorra.QuorraError, match="not the study that you last started"):
        quorra.open(study.dir)
    refusal = study.quorra("down", check=False).stderr
    assert "not the study that you last started" in refusal
    os.unlink(refusal.split()[-1])
    study.up()


def test_a_job_checks_a_work_directory_that_it_reaches_by_way_of_a_common_folder(
    make_cluster, tmp_path
):
    """Where it really lies is safe, but the job goes by the links."""
    mark, note = tmp_path / "mark", tmp_path / "asked"
    packed = {"ranks": 1, "launch": [sys.executable, "-c", LAUNCH, str(note)], "server_cores": 0}
    runs = {"count": 1, "command": ["/bin/true"], "scheduler": "packed", "packed": packed}
    study = make_cluster({"runs": runs})
    (study.home / "nodes").write_text("a\n")
    study.environment["PBS_NODEFILE"] = str(study.home / "nodes")
    common, private = with_linked_runs(study, "mine")
    (common / "mine").symlink_to(private)
    study.start_run()
    wait_until(note.exists, "the job to be handed over")
    study.kill_everything()

    words = json.loads(note.read_text())
    with exchanged(common / "mine", "0/1"):
        plant = f'echo touch {mark} > "$1/mine/0/1/quorra-rank.sh"'
        stranger_runs("sh", "-c", plant, "-", common)
        subprocess.run(words, cwd="/")
    assert not mark.exists()
    subprocess.run(words, cwd="/", check=True)


def test_a_rank_takes_no_lock_by_a_name_that_its_folder_had_for_a_moment(make_cluster, tmp_path):
    study = make_cluster({"server": {"ranks": 1}})
    data = below_a_common_folder(study) / "data"
    study.dir = study.home / "study"
    victim = tmp_path / "victim"
    victim.write_text("precious")
    faults = FailingCalls(tmp_path)
    study.environment |= faults.environment
    study.up("--data-dir", data)
    (folder,) = data.iterdir()
    faults.begin("open", HOLD, "node_rank", "/rank-0/stamp", most=1)
    study.kill("rank-0")
    wait_until(faults.struck, "the new rank to have checked its folder")
    aside = data.rename(data.with_name("aside"))
    faults.begin("create", HOLD, "node_rank", "/rank-0.lock", most=1)
    wait_until(faults.struck, "it to have chosen its lock")
    aside.rename(data)
    stranger_runs("mkdir", "-p", aside / folder.name)
    stranger_runs("ln", "-s", victim, aside / folder.name / "rank-0.lock")
    faults.end()
    study.wait_until_healthy()
    assert victim.read_text() == "precious"
    assert os.listdir(aside / folder.name) == ["rank-0.lock"]


def test_a_host_that_is_asked_what_it_sees_signs_in_no_other_folder(site):
    """Its command line, which anyone can read, names the folders. It is run again here."""
    common, private, note = site.home / "common", site.home / "private", site.home / "asked"
    common.mkdir()
    common.chmod(0o777)
    private.mkdir(0o700)
    site.dir = common / "study"
    ssh = site.root / "ssh.py"
    noting = (
        f"import sys\nif '.seen-by.' in sys.argv[-1]: open('{note}', 'w').write(sys.argv[-1])\n"
    )
    ssh.write_text(noting + ssh.read_text())
    site.revise(server={"ranks": 2})
    n01, n02, n03 = site.add("n01", "n02", "n03")
    data = "--data-dir", site.home / "data"
    n01.must("up", site.file, *site.over(n01, n02), *data)
    assert n01.counts(0)
    n01.must("down")
    n01.must("up", site.file, *site.over(n01, n03), *data)
    n01.must("down")

    line, victim = note.read_text(), private / "victim"
    victim.write_text("precious")
    book = re.findall(r"\.seen-by\.\w+", line)[0]
    with exchanged(site.dir, book):
        stranger_runs("ln", "-s", victim, site.dir / book / "n03.errors.part")
        subprocess.run(["sh", "-c", line], cwd="/")
        stranger_runs("rm", "-r", site.dir / book)
        stranger_runs("ln", "-s", private, site.dir / book)
        subprocess.run(["sh", "-c", line], cwd="/")
    assert victim.read_text() == "precious"
    assert os.listdir(private) == ["victim"]
