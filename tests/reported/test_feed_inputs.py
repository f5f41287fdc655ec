"""Solvers' files and tables are read rightly, or refused."""

import subprocess
from pathlib import Path

from support.cluster import QUORRA
from system.test_feed_every_way import STUDY


def test_a_column_that_may_be_all_thousands_is_refused(tmp_path: Path) -> None:
    (tmp_path / "t.csv").write_text("q;gate\n1.950;12\n1.200;15\n2.350;8\n")
    (tmp_path / "study.toml").write_text(f'{STUDY}fields.depth = {{}}\ndesign.table = "t.csv"')
    done = subprocess.run([QUORRA, "plan", tmp_path / "study.toml"], capture_output=True, text=True)
    assert done.returncode == 2 and "thousands" in done.stderr
