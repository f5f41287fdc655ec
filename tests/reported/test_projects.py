"""Ordinary use of a project that still costs more than it does by hand."""

import pytest

from support.cluster import MakeCluster
from support.launched import attempts_started
from system.test_ordinary_projects import study_that_is_looked_at
from system.test_work_dirs import study_of


@pytest.mark.xfail(strict=True, reason="a dead end does not show who tried it")
def test_a_look_at_a_running_attempt_does_not_repeat_it(make_cluster: MakeCluster) -> None:
    assert attempts_started(study_that_is_looked_at(make_cluster)) == [(0, 1), (1, 1)]


@pytest.mark.xfail(strict=True, reason="an installed package has no digest")
def test_an_edit_of_a_package_that_is_used_in_place_is_refused(make_cluster: MakeCluster) -> None:
    cluster = study_of(make_cluster, "import flood\nsend(flood.K)", count=1)
    (installed := cluster.home.parent / "site").mkdir()
    cluster.environment["PYTHONPATH"] += f":{installed}"
    (installed / "flood.py").write_text("K = 1\n")
    cluster.run()
    (installed / "flood.py").write_text("K = 22\n")
    cluster.revise({"runs": {"count": 2}})
    assert "flood.py was changed" in cluster.run(check=False).stderr


@pytest.mark.xfail(strict=True, reason="only a script's text tells a large result from scratch")
def test_a_large_result_beside_a_script_is_never_deleted(make_cluster: MakeCluster) -> None:
    lines = 'pathlib.Path(next(iter(sys.argv))).with_name("peak").write_bytes(bytes(2 << 20))'
    (cluster := study_of(make_cluster, lines + "\nsend(run)", remove_work_dirs=True)).run()
    assert list(cluster.home.rglob("peak"))
