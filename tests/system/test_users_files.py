"""A study leaves the user's own files as they are."""

import subprocess

import pytest

from support.cluster import MakeCluster
from support.given_values import echo_study
from support.launched import script_solver


@pytest.mark.xfail(reason="a new study deletes the user's files", strict=True)
def test_a_new_study_destroys_no_file_of_the_users(make_cluster: MakeCluster) -> None:
    cluster = echo_study(make_cluster, [1, 2])
    own = [cluster.dir / name for name in ("runs/0/1/U", "runs/1/1/U", "design.csv", "report.txt")]
    for file in own:
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_text("the only copy")
    cluster.run(check=False)
    files = [file for file in cluster.dir.rglob("*") if file.is_file()]
    kept = [file for file in files if file.stat().st_size == len("the only copy")]
    assert [file.read_bytes() for file in kept].count(b"the only copy") == len(own)


@pytest.mark.xfail(reason="a template is copied into itself", strict=True)
def test_a_template_is_not_copied_into_itself(make_cluster: MakeCluster) -> None:
    cluster = make_cluster({"runs": {"count": 1, "templates": ["."]}})
    script_solver(cluster)
    # The copying ends only when the path is too long. This name leaves room for three levels.
    cluster.dir = cluster.home.joinpath(*["d" * 250] * 4)
    cluster.dir.parent.mkdir(parents=True)
    try:
        cluster.run(check=False)
        found = ["find", "runs", "-name", "secret"]
        if (cluster.dir / "runs").exists():
            assert len(subprocess.check_output(found, cwd=cluster.dir).splitlines()) == 0
    finally:
        subprocess.run(["rm", "-rf", str(cluster.dir / "runs")])
