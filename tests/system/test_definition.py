"""The ledger has the study's definition. A directory has only a cache, and perhaps a proposal."""

import fcntl
import socket
import subprocess
from pathlib import Path
from typing import Any, Iterator

import pytest
import xarray

from stored import lost_table, missed_edit
from stored.studies import put_in_place
from support.cluster import ROOT, Cluster, MakeCluster, wait_until
from support.viewer import Viewer


def with_table(make_cluster: MakeCluster, inflows: Any, count: int) -> Cluster:
    cluster = make_cluster({"design": {"table": "cases.csv"}, "runs": {"count": count}})
    write_table(cluster, inflows)
    return cluster


def write_table(cluster: Cluster, inflows: Any) -> None:
    (cluster.home / "cases.csv").write_text("inflow\n" + "".join(f"{i}\n" for i in inflows))


def inflow_of(cluster: Cluster, run: int) -> Any:
    return Viewer(cluster).json(f"/v1/runs/{run}")["parameters"]["inflow"]


def ledger_bytes(cluster: Cluster) -> int:
    return (cluster.dir / "nodes/rank-0/marks").stat().st_size


def test_a_table_that_no_etcd_value_could_hold_outlives_every_copy_but_the_ledgers(
    make_cluster: MakeCluster,
) -> None:
    rows = 300_000
    cluster = with_table(make_cluster, range(10**6, 10**6 + rows), rows).up()
    cluster.down()
    first = ledger_bytes(cluster)
    assert first > 8 * rows

    cluster.revise({"fields": {"depth": {"units": "ft"}}})
    cluster.up()
    assert ledger_bytes(cluster) - first < 300_000, "the table is not recorded twice"
    cluster.down()
    for name in "definition", "spare/definition", "design.csv":
        (cluster.dir / name).unlink()
    subprocess.run(["rm", "-r", *cluster.dir.glob("nodes/etcd-*")], check=True)
    write_table(cluster, range(rows))
    assert "parameters of run 0" in cluster.quorra("up", cluster.study_file, check=False).stderr
    assert (cluster.dir / "design.csv").read_text().split()[-1] == str(10**6 + rows - 1)


def test_an_edit_waits_until_a_start_succeeds(make_cluster: MakeCluster) -> None:
    cluster = with_table(make_cluster, [1, 2], 2).up()
    cluster.down()
    write_table(cluster, [1, 2, 3])
    cluster.revise({"runs": {"count": 3}})
    with socket.create_server(("127.0.0.1", 0)) as nobody:
        cluster.revise({"server": {"etcd": [f"http://127.0.0.1:{nobody.getsockname()[1]}"]}})
        assert cluster.quorra("up", cluster.study_file, "--timeout", 1, check=False).returncode
    assert (cluster.dir / "definition.proposed").exists()

    cluster.revise({"server": {"etcd": []}})
    cluster.up("--no-wait")
    wait_until(lambda: not (cluster.dir / "definition.proposed").exists(), "the verdict")
    assert inflow_of(cluster, 2) == 3


def test_an_edit_that_only_the_ledger_can_refuse_leaves_no_mark(make_cluster: MakeCluster) -> None:
    cluster = with_table(make_cluster, [1, 2, 3, 4], 2).up()
    cached = (cluster.dir / "definition").read_bytes()
    cluster.quorra("extend", 4)
    cluster.down()
    (cluster.dir / "definition").write_bytes(cached)  # as on a host that was away
    (cluster.dir / "spare/definition").unlink()
    write_table(cluster, [1, 2, 3, 40])

    cluster.up("--no-wait")
    wait_until(lambda: not (cluster.dir / "definition.proposed").exists(), "the verdict")

    assert inflow_of(cluster, 3) == 4
    assert (cluster.dir / "design.csv").read_text().split()[-1] == "4"
    wait_until(lambda: "parameters of run 3" in cluster.log_tails(), "the refusal to be logged")


def test_a_viewer_may_not_read_the_studys_file(make_cluster: MakeCluster) -> None:
    cluster = make_cluster({"runs": {"environment": {"LICENCE": "private"}}}).up()
    assert Viewer(cluster).request("/v1/definition")[0] == 403
    assert b"private" in Viewer(cluster, token=cluster.secret).request("/v1/definition")[1]


@pytest.fixture
def hosts(tmp_path: Path) -> Iterator[list[Cluster]]:
    """A study of 0.4.0 whose last host has missed an edit."""
    archive = ROOT / "tests/stored/format-7/special/missed-edit.tar.xz"
    subprocess.run(["tar", "--no-same-owner", "-xf", archive, "-C", tmp_path], check=True)
    with open("/tmp/quorra-stored-missed-edit.lock", "a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        with missed_edit.unedited_hosts(tmp_path) as hosts:
            for host in hosts:
                put_in_place(host)
            yield hosts
            print(*(host.log_tails() for host in hosts))


@pytest.mark.parametrize("first", [0, 2], ids=["informed", "stale"])
def test_a_stored_study_whose_hosts_differ_keeps_its_last_edit(
    hosts: list[Cluster], first: int
) -> None:
    missed_edit.edit(hosts[0])
    hosts[first].up("--no-wait")
    for host, address in zip(hosts, missed_edit.HOSTS):
        host.quorra("boot", "--host", address)
    hosts[0].wait_until_healthy()

    def is_up_to_date(host: Cluster) -> bool:
        waits = (host.dir / "definition.proposed").exists()
        return not waits and (host.dir / "design.csv").read_text().split()[-1] == "40"

    wait_until(lambda: all(map(is_up_to_date, hosts)), "every cache")
    hosts[2].quorra("extend", 4)
    assert inflow_of(hosts[2], 3) == 40
    assert Viewer(hosts[2]).json("/v1/study")["fields"][0]["units"] == "ft"
    assert hosts[2].status()["settings"]["concurrency"] == 7


def test_a_stored_studys_last_edit_counts_though_its_only_host_is_off_at_the_upgrade(
    hosts: list[Cluster],
) -> None:
    def units() -> str:
        return "ft" if b'"ft"' in (hosts[2].dir / "definition").read_bytes() else "m"

    # The first start needs all three ranks, so only the edit is away.
    items = [host.dir / name for host in hosts for name in ("roster/study", "spare/roster/study")]
    edited = items[0].read_bytes()
    for item in items:
        item.write_bytes(items[-1].read_bytes())
    hosts[2].up("--no-wait")
    for host, address in zip(hosts, missed_edit.HOSTS):
        host.quorra("boot", "--host", address)
    hosts[2].wait_until_healthy()
    wait_until(lambda: not (hosts[2].dir / "definition.proposed").exists(), "a verdict")
    hosts[0].quorra("down", "--host", missed_edit.HOSTS[0])
    assert units() == "m"

    for item in items[:2]:
        item.write_bytes(edited)
    hosts[0].quorra("boot", "--host", missed_edit.HOSTS[0])
    hosts[0].wait_until_healthy()
    wait_until(lambda: units() == "ft", "the edit")
    hosts[2].quorra("extend", 4)
    assert inflow_of(hosts[2], 3) == 40


def test_a_stored_study_is_not_migrated_under_its_old_servers(hosts: list[Cluster]) -> None:
    host = hosts[0]
    identity = (host.dir / "identity").read_bytes()
    with open(host.dir / "locks/rank-0", "r+") as lock:
        fcntl.lockf(lock, fcntl.LOCK_EX)  # as its rank would
        refused = host.quorra("up", host.study_file, "--no-wait", check=False)
    assert "earlier release" in refused.stderr
    assert (host.dir / "identity").read_bytes() == identity


@pytest.mark.parametrize("others", [1, 2], ids=["no-quorum", "quorum"])
def test_a_stored_studys_unedited_file_does_not_undo_the_edit_that_its_host_missed(
    hosts: list[Cluster], others: int
) -> None:
    missed_edit.edit(hosts[0])
    hosts[0].up("--no-wait")
    if others == 2:
        hosts[1].quorra("boot", "--host", missed_edit.HOSTS[1])
    hosts[2].up("--no-wait")
    hosts[1].quorra("boot", "--host", missed_edit.HOSTS[1])
    hosts[0].wait_until_healthy()
    wait_until(lambda: not any((h.dir / "definition.proposed").exists() for h in hosts), "verdicts")
    hosts[2].quorra("extend", 4)
    assert inflow_of(hosts[2], 3) == 40


def test_a_stored_studys_older_file_is_no_edit_on_a_host_that_had_a_later(
    hosts: list[Cluster],
) -> None:
    host, copy = hosts[1], hosts[1].dir / "study.toml"

    def is_later() -> bool:
        copy.touch()
        return copy.stat().st_ctime_ns > (host.home / "cases.csv").stat().st_ctime_ns

    wait_until(is_later, "the order in which they were saved")
    for _ in range(2):
        refused = host.quorra("up", host.study_file, "--no-wait", check=False)
        assert "may have missed an edit" in refused.stderr


def test_a_stored_study_is_not_served_with_a_table_that_its_ledger_lacks(tmp_path: Path) -> None:
    archive = ROOT / "tests/stored/format-7/special/lost-table.tar.xz"
    subprocess.run(["tar", "--no-same-owner", "-xf", archive, "-C", tmp_path], check=True)
    with Cluster(tmp_path, lost_table.STUDY) as cluster:
        cluster.environment["QUORRA_ORIGINAL"] = str(cluster.dir)
        (cluster.home / "cases.csv").write_text(lost_table.EARLIER_TABLE)
        cluster.up("--no-wait").wait_until_healthy()
        assert "the right table" in cluster.quorra("export", check=False).stderr
        assert b"the right table" in Viewer(cluster).request("/v1/runs")[1]
        assert "parameters" in cluster.quorra("export", cluster.home / "bare.nc").stderr
        with xarray.open_dataset(cluster.home / "bare.nc") as bare:
            assert "depth" in bare and "parameter_inflow" not in bare

        assert "the right table" in cluster.quorra("up", cluster.study_file, check=False).stderr
        (cluster.home / "cases.csv").write_text(lost_table.TABLE)
        assert inflow_of(cluster.up(), 3) == 40
