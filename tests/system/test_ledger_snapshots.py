"""A study whose ledger has been condensed still knows its past, whichever copies are lost."""

import shutil
from pathlib import Path

from harness import Study, Workload
from long_ledger import give_up, history


def test_the_past_outlives_etcd_and_each_rank_in_turn(tmp_path: Path) -> None:
    workload = Workload(
        runs=14_000, cells=64, steps=2, ranks=2, threads=1, concurrency=4, scratch=str(tmp_path)
    )
    with Study(workload, show_progress=False) as study:
        study.play(range(8))
        for first in range(8, workload.runs, 1000):
            give_up(study.api, range(first, min(first + 1000, workload.runs)))
        before = history(study)
        for rank in study.cluster.nodes("rank"):
            nodes = study.cluster.dir / "nodes"
            study.cluster.down()
            # The entries alone would have a thousand copies of that reason.
            assert (nodes / rank["name"] / "marks").read_bytes().count(b"batch 1008") == 1
            for folder in [nodes / rank["name"], *nodes.glob("etcd-*")]:
                shutil.rmtree(folder)
            study.resume({})
            assert history(study) == before
        study.check()
