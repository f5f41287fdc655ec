"""Another user of the same machine, who has no privilege and no secret, does what they can.

They must learn no credential, change no map, have nothing run as the study's owner, and stop
nothing.
"""

import contextlib
import os
import re
import shutil
import subprocess
from pathlib import Path
from typing import Any, Iterator

import pytest

import quorra
from audit.rig.host import with_etcd
from audit.rig.operator import accepts, starts, stopped_with
from audit.rig.stranger import AS_STRANGER, ports_of, stranger_does, stranger_runs
from support.cluster import TIMEOUT_S, QUORRA, Cluster, MakeCluster, wait_until
from support.launched import (
    job_processes,
    manifest_of,
    script_solver,
    wait_until_holding,
)
from support.slurm import Slurm
from support.studies import check_file, check_live, play, synthetic_study
from support.viewer import page_link

pytestmark = pytest.mark.among_strangers


def opened(cluster: Cluster) -> Cluster:
    """Its owner lets everyone look into the directory, to share the maps."""
    cluster.dir.chmod(0o755)
    return cluster


def credentials(cluster: Cluster) -> list[bytes]:
    secret, viewer_token = cluster.secret, page_link(cluster).split("/")[-2]
    return [secret.encode(), bytes.fromhex(secret), viewer_token.encode(), b"PRIVATE KEY"]


def leaked(wanted: list[bytes], loot: bytes) -> list[bytes]:
    return [credential for credential in wanted if credential in loot]


# ---- Reading ----


def test_no_file_or_command_line_gives_a_credential_away(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    study, other = make_cluster(synthetic_study(8)), make_cluster()
    with stranger_does("read", tmp_path) as loot:
        opened(study.up("--host", "127.0.0.2")).quorra("invite", tmp_path / "invitation")
        other.quorra("server", "--invitation", tmp_path / "invitation", "--host", "127.0.0.3")
        opened(other)
        study.kill(study.leader()["name"])
        study.run()
        wanted = credentials(study)
        study.down()
        (tmp_path / "last").write_text(last := os.urandom(8).hex())
        wait_until(lambda: last.encode() in loot(), "the stranger to read everything")
        assert not leaked(wanted, loot())


def test_a_batch_jobs_output_gives_no_credential_away(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    """launcher.md has `quorra run` in sbatch, whose slurm-N.out everyone can read."""
    study = make_cluster(synthetic_study(2)).up()
    assert study.start_run().wait(TIMEOUT_S) == 0
    with open(study.home / "run.log", "a") as log:
        subprocess.run(study.command("view"), stdout=log, check=True)
    output = stranger_runs("cat", study.home / "run.log")
    assert not leaked(credentials(study), output.encode())


@pytest.mark.parametrize("private", ["the file", "its folder"])
def test_output_that_only_its_owner_can_read_has_the_link(
    make_cluster: MakeCluster, private: str
) -> None:
    study = make_cluster().up()
    log = study.home / "output" / "status.txt"
    log.parent.mkdir()
    with log.open("w") as output:
        (log if private == "the file" else log.parent).chmod(0o700)
        subprocess.run(study.command("view"), stdout=output, check=True)
    assert "/view/" in log.read_text()


def test_a_secret_that_others_can_read_is_not_used_as_it_is(make_cluster: MakeCluster) -> None:
    """As after `chmod -R a+rX`, to share the maps."""
    study = stopped_with(make_cluster(), [0])
    subprocess.run(["chmod", "-R", "a+rX", study.dir], check=True)
    if starts(study):
        with pytest.raises(subprocess.CalledProcessError):
            stranger_runs("cat", study.dir / "secret")


# ---- Files that were there first ----


@pytest.mark.parametrize("planted", ["file", "link"])
def test_an_invitation_is_not_written_into_a_strangers_file(
    make_cluster: MakeCluster, tmp_path: Path, planted: str
) -> None:
    study, trap = make_cluster().up("--host", "127.0.0.2"), tmp_path / "trap"
    stranger_runs("install", "-m666", "/dev/null", trap)
    stranger_runs("ln", *(["-s"] if planted == "link" else []), trap, tmp_path / "invitation")
    accepts(study, "invite", tmp_path / "invitation")
    assert not trap.read_bytes()


@pytest.mark.parametrize("command", ["invite i", "export e.nc", "export e.xmf"])
def test_no_file_is_written_through_a_strangers_link(
    make_cluster: MakeCluster, tmp_path: Path, command: str
) -> None:
    """The stranger watches which names one command uses, and puts links where the next will."""
    study, shared = make_cluster().up("--host", "127.0.0.2"), tmp_path / "shared"
    play(study, [0])
    precious = study.home / "precious"
    precious.write_text("a thesis")
    shared.mkdir()
    shared.chmod(0o1777)
    verb, name = command.split()

    with stranger_does("watch", shared) as loot:
        study.quorra(verb, shared / name)
        wait_until(lambda: name in loot().decode().split(), "the stranger to see the file")
        names = set(loot().decode().split()[1:])
    for file in shared.iterdir():
        file.unlink()

    # The shell waits, so that the stranger can guess what its process id will be.
    waiting = ["sh", "-c", 'read go; exec "$@"', "sh", *study.command(verb, shared / name)]
    with subprocess.Popen(waiting, stdin=subprocess.PIPE) as process:
        for guess in names | {re.sub(r"\d{3,}", str(process.pid), seen) for seen in names}:
            stranger_runs("ln", "-s", precious, shared / guess)
        process.communicate(b"\n", TIMEOUT_S)
    assert precious.read_bytes() == b"a thesis"


@pytest.mark.parametrize("made", ["before the study", "after a reboot has emptied /tmp"])
def test_a_data_dir_that_a_stranger_made_is_refused(
    make_cluster: MakeCluster, tmp_path: Path, made: str
) -> None:
    """Its owner could take away or exchange every rank's files."""
    study, data = make_cluster(), tmp_path / "data"
    if made != "before the study":
        study.up().quorra("server", "--data-dir", data, "--ranks", 1)
        study.down()
        shutil.rmtree(data)
    stranger_runs("mkdir", "-m777", data)
    starts(study, *(["--data-dir", str(data)] if made == "before the study" else []))
    assert not list(data.rglob("marks"))


def test_a_folder_that_a_stranger_made_in_the_data_dir_is_not_used(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    """With `--data-dir /tmp`, they see its name, and make it again after a reboot."""
    study = make_cluster().up()
    before = set(tmp_path.iterdir())
    study.quorra("server", "--data-dir", tmp_path, "--ranks", 1)
    study.down()
    (folder,) = set(tmp_path.iterdir()) - before
    shutil.rmtree(folder)
    stranger_runs("mkdir", "-m777", folder)
    starts(study)
    assert folder.owner() != "nobody" or not list(folder.rglob("marks"))


def test_a_careless_umask_leaves_nothing_for_a_stranger_to_write(make_cluster: MakeCluster) -> None:
    """The directory holds the solver's command, and the scripts made from its templates."""
    os.umask(0)
    study = make_cluster(synthetic_study(2))
    study.home.chmod(0o755)
    opened(study.up()).run()
    assert not stranger_runs("sh", "-c", f"find {study.dir} -writable 2>/dev/null; true")


def test_a_study_that_a_stranger_has_exchanged_is_refused(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    """Whoever owns the folder above can rename the directory, and put one of theirs there."""
    study = make_cluster()
    stranger_runs("mkdir", "-m777", tmp_path / "theirs")
    study.dir = tmp_path / "theirs" / "study"
    assert "belongs to another user" in study.quorra("up", study.study_file).stderr
    stranger_runs("mv", study.dir, tmp_path / "theirs" / "aside")
    wait_until(lambda: not study.processes(), "the nodes to stop")
    with study_of_the_stranger(study.home, study.dir):
        stranger_runs("chmod", "-R", "a+rX", study.dir)
        assert not starts(study) and not accepts(study, "export", study.home / "maps.nc")
        with pytest.raises(subprocess.CalledProcessError):
            play(study, [0])


def test_a_strangers_link_does_not_choose_the_studys_directory(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    """They could point it at another of the victim's studies, and so mix the runs of two."""
    old, new = make_cluster().up(), make_cluster()
    new.dir = tmp_path / "new"
    stranger_runs("ln", "-s", old.dir, new.dir)
    assert not starts(new)


@contextlib.contextmanager
def study_of_the_stranger(home: Path, directory: Path, *options: str) -> Iterator[list[Any]]:
    """Yields the start of the stranger's commands. Its directory is open to all."""
    program = [shutil.copy(QUORRA, home)]
    stranger_runs(*program, "up", home / "study.toml", "--dir", directory, *options)
    try:
        yield program
    finally:
        stranger_runs("chmod", "-R", "go-rwx", directory)
        stranger_runs(*program, "down", "--dir", directory)


def test_a_strangers_study_at_an_old_path_gets_no_run_and_shows_no_map(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    """The victim's study was cleaned away, but jobs and scripts still name its directory."""
    study = make_cluster()
    study.dir = tmp_path / "cleaned"
    with study_of_the_stranger(study.home, study.dir):
        stranger_runs("chmod", "-R", "a+rX", study.dir)
        with pytest.raises(subprocess.CalledProcessError):
            play(study, [0])
        with pytest.raises(quorra.QuorraError):
            quorra.open(study.dir)
        assert not accepts(study, "export", study.home / "maps.nc")


def test_an_invitation_that_a_stranger_owns_is_refused(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    """scp onto their file in /tmp leaves it theirs, to read and then to replace."""
    host, theirs, invitation = make_cluster(), tmp_path / "theirs", tmp_path / "invitation"
    with study_of_the_stranger(host.home, theirs, "--host", "127.0.0.2") as program:
        stranger_runs(*program, "invite", invitation, "--dir", theirs)
        stranger_runs("chmod", "666", invitation)
        assert not accepts(host, "server", "--invitation", invitation, "--host", "127.0.0.3")


# ---- Locks ----


def test_locks_on_whatever_can_be_read_stop_nothing(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    study = opened(stopped_with(make_cluster(synthetic_study(4)), [], "--data-dir", tmp_path))
    with stranger_does("lock", tmp_path):
        study.run()
        study.revise({"runs": {"count": 8}})
        study.run()
        for name in ("shared.nc", "shared.xmf"):
            study.quorra("export", tmp_path / name)
    assert sorted(check_file(study, planned_runs=4)) == list(range(8))


def test_a_lock_on_the_maps_does_not_keep_their_owner_out(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    study = opened(stopped_with(make_cluster(), [0, 1]))
    study.quorra("export")
    with stranger_does("lock", tmp_path):
        assert check_live(study) == [0, 1]


def test_maps_that_are_current_are_not_written_again_because_of_a_lock(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    study = opened(stopped_with(make_cluster(), [0, 1]))
    study.quorra("export")
    study.up().down()
    with stranger_does("lock", tmp_path):
        assert study.quorra("export", "--if-stale").stdout == ""


# ---- Ports ----


@pytest.mark.parametrize("manner", ["silent", "echoes"])
def test_a_study_resumes_though_a_stranger_has_all_its_old_ports(
    make_cluster: MakeCluster, manner: str
) -> None:
    study = make_cluster(synthetic_study(4)).up()
    play(study, [0, 1])
    pids = with_etcd(study.processes())
    ports, wanted = ports_of(pids), credentials(study)
    study.kill_everything()
    wait_until(lambda: not ports_of(pids), "etcd to end")
    with stranger_does("listen", manner, *ports) as loot:
        assert not study.status()["serving"]
        study.down()
        study.run()
        assert sorted(check_file(study)) == [0, 1, 2, 3]
        assert not leaked(wanted, loot())


def test_held_connections_stop_nothing_at_the_usual_limit_on_files(
    make_cluster: MakeCluster,
) -> None:
    study = make_cluster(synthetic_study(4))
    limited = ["prlimit", "--nofile=1024:1024", *study.command("up", study.study_file)]
    subprocess.run(limited, env=study.environment, check=True)
    pids = sorted(study.processes())
    with stranger_does("hold", 1100, *ports_of(pids)):
        study.run()
        assert set(pids) <= set(study.processes())
        study.down()
    assert sorted(check_file(study)) == [0, 1, 2, 3]


# ---- Imitating jobs ----


def test_a_process_that_imitates_a_job_is_neither_adopted_nor_killed(
    make_cluster: MakeCluster,
) -> None:
    study = make_cluster({"runs": {"count": 1}})
    script_solver(study, "attempt == 1 and hold()")
    run = study.start_run()
    wait_until_holding(study, 1)
    (job,) = job_processes(study)
    words = Path(f"/proc/{job}/environ").read_text().split("\0")
    tag = dict(word.split("=", 1) for word in words if word.startswith("QUORRA"))
    with subprocess.Popen([*AS_STRANGER, "sleep", "600"], env=tag, process_group=0) as imitation:
        try:
            study.kill("launcher")
            os.kill(job, 9)
            assert run.wait(TIMEOUT_S) == 0
            assert imitation.poll() is None
        finally:
            imitation.kill()
    assert manifest_of(study) == [0]


def test_a_slurm_job_with_the_studys_name_is_neither_adopted_nor_cancelled(
    make_cluster: MakeCluster,
) -> None:
    with Slurm() as slurm:
        slurm.root.chmod(0o755)
        runs = {"count": 1, "scheduler": "slurm", "slurm": {"poll_interval": "0.2s"}}
        study = make_cluster({"runs": runs})
        study.environment |= slurm.variables
        script_solver(study, "attempt == 1 and hold()")
        run = study.start_run()
        wait_until_holding(study, 1)
        job, name, comment = slurm.call("squeue", "-ho%i|%j|%k").strip().split("|")
        options = ["--parsable", "--hold", f"--job-name={name}", f"--comment={comment}"]
        imitation = stranger_runs(
            "sbatch", *options, "--wrap=true", environment=slurm.variables
        ).strip()
        try:
            study.kill("launcher")
            slurm.call("scancel", job)
            assert run.wait(TIMEOUT_S) == 0
            assert imitation in [each.id for each in slurm.jobs()]
        finally:
            slurm.call("scancel", imitation)
        assert manifest_of(study) == [0]
