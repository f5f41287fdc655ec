"""The plan's memory for a rank includes the study's tables, whatever their shape."""

import re
from pathlib import Path

import pytest

from support.cluster import MakeCluster
from support.given_values import play_ids
from support.studies import plan_of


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
