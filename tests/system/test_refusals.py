"""Mistakes in a study's file, directory or machine get a clear error, and do no harm."""

import errno
import socket
import subprocess
from pathlib import Path
from typing import Iterator

import pytest

from support.cluster import TIMEOUT_S, Cluster, wait_until
from support.sockets import listening_addresses
from support.studies import check_file, check_live, synthetic_study


def refusal(cluster: Cluster, *arguments) -> str:
    result = cluster.quorra(*arguments, check=False)
    assert result.returncode == 2, result.stdout + result.stderr
    return result.stderr


def test_a_misspelt_key_starts_nothing(make_cluster):
    cluster = make_cluster({"runs": {"concurency": 3}})
    assert 'Did you mean "concurrency"?' in refusal(cluster, "up", cluster.study_file)
    assert not cluster.dir.exists()


def test_a_study_that_cannot_fit_is_refused_with_the_settings_to_change(make_cluster):
    cluster = make_cluster({"cells": 2_000_000_000, "steps": 1000})
    message = refusal(cluster, "up", cluster.study_file)
    assert "cannot fit" in message and "server.ranks" in message
    assert not (cluster.dir / "identity").exists()


def test_a_directory_in_use_or_of_another_study_is_left_as_it_is(make_cluster):
    cluster = make_cluster(synthetic_study(1000, "--seconds=0.2"))
    cluster.start_run()
    cluster.wait_for_committed(1)

    assert "is in use" in refusal(cluster, "run", cluster.study_file)
    cluster.revise({"steps": 5})
    assert "steps was 4, and is now 5" in refusal(cluster, "up", cluster.study_file)

    cluster.wait_for_committed(len(check_live(cluster)) + 1)


def test_a_directory_without_its_identity_is_not_taken_for_a_new_one(make_cluster):
    cluster = make_cluster().up()
    cluster.down()
    for name in "identity", "spare/identity":
        (cluster.dir / name).unlink()
    assert "`identity` is missing" in refusal(cluster, "up", cluster.study_file)
    assert "there is no study" in refusal(cluster, "status")


def test_a_fixed_port_that_is_taken_is_named(make_cluster):
    cluster = make_cluster()
    with socket.create_server(("127.0.0.1", 0)) as taken:
        port = taken.getsockname()[1]
        assert str(port) in refusal(cluster, "up", cluster.study_file, "--base-port", port)
    assert cluster.processes() == []


def test_a_local_study_listens_on_loopback_only(make_cluster):
    cluster = make_cluster().up()
    pids = {*cluster.processes(), *(node["pid"] for node in cluster.nodes())}
    listening = listening_addresses(pids)

    assert len(listening) >= len(cluster.nodes())
    assert {host for host, _ in listening} == {"127.0.0.1"}


@pytest.fixture
def small_disk(tmp_path: Path) -> Iterator[Path]:
    """Ask for it before `make_cluster`, so that it outlasts the cluster."""
    disk = tmp_path / "0"
    disk.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", disk]).returncode:
        pytest.skip("only root can mount a small file system")
    yield disk
    subprocess.run(["umount", "--lazy", disk], check=True)


def test_a_full_disk_is_named_and_the_study_goes_on_when_there_is_room(small_disk, make_cluster):
    cluster = make_cluster(synthetic_study(100, "--seconds=0.2"))
    run = cluster.start_run()
    cluster.wait_for_committed(5)
    cluster.quorra("pause")  # or the study might end during the check, before the disk is full
    acknowledged = check_live(cluster)
    cluster.quorra("resume")

    with open(small_disk / "filler", "wb", buffering=0) as filler:

        def fill_and_look() -> bool:
            with pytest.raises(OSError) as error:
                while True:
                    filler.write(bytes(1 << 20))
            assert error.value.errno == errno.ENOSPC
            return "No space left on device" in cluster.quorra("status").stdout

        wait_until(fill_and_look, "the status to name the full disk")
    (small_disk / "filler").unlink()

    assert run.wait(2 * TIMEOUT_S) == 0
    manifest = check_file(cluster)
    assert manifest[: len(acknowledged)] == acknowledged and sorted(manifest) == list(range(100))
