"""An input behaves as an ordinary file of the run's own, or the run does not count."""

import json
import os
import subprocess
import sys

import pytest

from support.cluster import BUILD, MakeCluster
from support.given_values import counted_runs
from system.test_work_dirs import assert_each_run_sent_its_number, study_of

UNPACKERS = {"gzip": "gunzip", "xz": "unxz", "bzip2": "bunzip2", "zstd": "unzstd"}
UNPACKS = """
os.system("{unpacker} {folder}/day*")
send(run + len(list(pathlib.Path("{folder}").glob("day?"))) - 3)
"""


def test_gunzip_unpacks_every_large_input(make_cluster: MakeCluster) -> None:
    cluster = study_of(make_cluster, UNPACKS.format(unpacker="gunzip", folder="case"))
    for day in range(3):
        (file := cluster.home / f"case/day{day}").write_bytes(os.urandom(23 << 20))
        subprocess.run(["gzip", "-1", file], check=True)
    cluster.run()
    assert_each_run_sent_its_number(cluster)


@pytest.mark.parametrize("packer", UNPACKERS)
def test_an_unpacker_passes_over_no_unlisted_file_unseen(
    make_cluster: MakeCluster, packer: str
) -> None:
    cluster = study_of(make_cluster, UNPACKS.format(unpacker=UNPACKERS[packer], folder="."))
    (cluster.home / "case").rmdir()  # a folder for results would give the job its tools anyway
    for day in range(3):
        (file := cluster.home / f"day{day}").write_text("1")
        subprocess.run([packer, "-k", file], check=True)
        file.unlink()
    refusal = " ".join(cluster.run(check=False).stderr.split())
    assert not counted_runs(cluster.up())
    links = json.loads(refusal.partition("links = ")[2].partition("]")[0] + "]")
    cluster.down()
    cluster.revise({"runs": {"links": links}})
    cluster.run()
    assert_each_run_sent_its_number(cluster)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount")
@pytest.mark.parametrize(
    "command, is_refused",
    [(["./run.sh"], True), (["sh", "outer.sh"], True), (["sh", "run.sh"], False)],
    ids=["command", "helper", "interpreted"],
)
def test_a_program_that_a_noexec_directory_cannot_run_is_refused_for_that(
    make_cluster: MakeCluster, command: list[str], is_refused: bool
) -> None:
    cluster = study_of(make_cluster, "send(run)", command=command)
    (cluster.home / "outer.sh").write_text("./run.sh\n")
    (cluster.home / "run.sh").write_text(f"#!/bin/sh\nexec {sys.executable} solver.py .\n")
    (cluster.home / "run.sh").chmod(0o755)
    (cluster.home / "../scratch").mkdir()
    line = 'mount -t tmpfs -o noexec none ../scratch && "$0" run "$1" --dir ../scratch/study'
    words = ["unshare", "-m", "sh", "-c", line, BUILD / "bin/quorra", cluster.study_file]
    done = subprocess.run(
        [*map(str, words)],
        cwd=cluster.home,
        env=cluster.environment,
        capture_output=True,
        text=True,
    )
    assert ("mounted noexec" in " ".join(done.stderr.split())) == is_refused, done.stderr
    assert (done.returncode != 0) == is_refused


COUNTS = "send(run + len(os.popen({line}).readlines()) - 1)"


@pytest.mark.parametrize(
    "key, line",
    [
        ("links", """'find ' + os.pardir + '/RAIN -type f'.lower()"""),
        ("links", "'tar cf - ../rain | tar tf - | grep dat'"),
        ("links", "'tar cf - rain | tar tf - | grep dat'"),
        ("links", "'find rain -type f; test -d ../rain'"),
        ("templates", "'find ../rain -type f'"),
        ("links", "'tar cf - rain | tar tf - | grep dat; test -d ../rain'"),
        ("templates", "'tar cf - ../rain | tar tf - | grep dat'"),
        ("links", "'kind=rain; tar cf - ../$kind | tar tf - | grep dat'"),
        ("templates", "'kind=rain; tar cf - ../$kind | tar tf - | grep dat'"),
        ("links", "'echo 1 >rain/1.dat; ls -d .. >&2; tar cf - rain | tar tf - | grep dat'"),
    ],
)
def test_a_listed_folder_outside_the_project_is_no_link_to_pass_over(
    make_cluster: MakeCluster, key: str, line: str
) -> None:
    cluster = study_of(make_cluster, COUNTS.format(line=line), **{key: ["../rain"]})
    (cluster.home / "../rain").mkdir()
    (cluster.home / "../rain/1.dat").write_text("1")
    cluster.run()
    assert_each_run_sent_its_number(cluster)


@pytest.mark.parametrize("name", ["rain", "../rain"])
def test_a_script_that_archives_and_writes_such_a_folder_must_use_one_name(
    make_cluster: MakeCluster, name: str
) -> None:
    line = f"'echo 1 >../rain/1.dat; tar cf - {name} | tar tf - | grep dat'"
    cluster = study_of(make_cluster, COUNTS.format(line=line), links=["../rain"])
    (cluster.home / "../rain").mkdir()
    done = cluster.run(check=name == "../rain")
    if name == "rain":
        assert "Use only one of the two names" in " ".join(done.stderr.split())
        assert "0 of 2 runs counted" in done.stdout
    else:
        assert_each_run_sent_its_number(cluster)


def test_files_that_only_lie_beside_an_input_do_not_fill_a_small_disk(
    make_cluster: MakeCluster,
) -> None:
    if subprocess.run(["unshare", "--mount", "true"]).returncode:
        pytest.skip("needs a mount namespace")
    command = [sys.executable, "solver.py", "{home}", "../model/deck"]
    cluster = study_of(make_cluster, "send(run)", count=1, command=command)
    (model := cluster.home.parent / "model").mkdir()
    (model / "deck").write_text("1")
    (model / "other.bin").write_bytes(bytes([1]) * (24 << 20))
    (small := cluster.home.parent / "small").mkdir()
    cluster.dir.mkdir(mode=0o700, exist_ok=True)
    (cluster.dir / "runs").symlink_to(small)
    script = 'mount -t tmpfs -o size=16m,mode=700 none "$0" && exec "$@"'
    apart = ["unshare", "--mount", "sh", "-c", script, str(small)]
    command = apart + cluster.command("run", cluster.study_file)
    done = subprocess.run(command, env=cluster.environment, capture_output=True, timeout=120)
    assert done.returncode == 0, done.stderr
