"""The plan's memory for a rank includes the study's tables, whatever their shape."""

import re
from pathlib import Path

import pytest

from support.cluster import MakeCluster
from support.given_values import counted_runs, play_ids
from support.mounts import needs_mounts
from support.studies import plan_of
from system.test_planned_resources import start_within, was_refused


@pytest.mark.parametrize(
    "key, rows, columns, width",
    [
        ("design", 40_000, 50, 6),
        ("design", 20_000, 65, 3),
        ("design", 20_000, 1, 1000),
        ("design", 400_000, 1, 3),
        ("weights", 2000, 1025, 3),
    ],
)
def test_a_rank_with_a_large_table_stays_within_the_plan(
    make_cluster: MakeCluster, key: str, rows: int, columns: int, width: int
) -> None:
    cluster = make_cluster(
        {
            key: {"table": "events.csv"},
            "fields": {"depth": {"keep_values": True}},
            "runs": {"count": rows if key == "weights" else 4},
        }
    )
    cluster.revise({"weights": {"columns": ["rate"]}})
    names = ",".join(f"c{column}" for column in range(columns))
    row = ",".join(["x" * width] * columns)
    (cluster.home / "events.csv").write_text(f"rate,{names}\n" + f"1,{row}\n" * rows)
    plan = plan_of(cluster)
    most = max(plan[name] for name in plan if name.startswith("rank_") and "memory" in name)
    play_ids(cluster.up(), range(3))
    for rank in cluster.nodes("rank"):
        status = Path(f"/proc/{rank['pid']}/status").read_text()
        peak = int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) * 1024
        assert peak <= most


@needs_mounts
def test_only_tables_that_are_new_to_a_study_must_fit(make_cluster: MakeCluster) -> None:
    """An earlier plan, which left them out, accepted this study on this machine."""
    cluster = make_cluster({"design": {"table": "events.csv"}, "runs": {"count": 4}})
    names, row = ",".join(f"c{column}" for column in range(50)), ",".join("1" * 50)
    table = cluster.home / "events.csv"
    table.write_text(f"{names}\n" + f"{row}\n" * 125_000)

    def is_refused() -> bool:
        return was_refused(start_within(cluster, "up", cluster.study_file, memory=400e6))

    assert is_refused()
    play_ids(cluster.up(), range(2))
    cluster.down()

    assert not is_refused()
    play_ids(cluster, range(2, 4))
    assert sorted(counted_runs(cluster)) == [0, 1, 2, 3]
    cluster.quorra("export")
    cluster.down()

    table.write_text(f"{names}\n" + f"{row}\n" * 250_000)
    assert is_refused()
