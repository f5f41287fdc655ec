"""A parameter reaches its solver as its table or distribution gave it, or the study is refused."""

import pytest
from support.cluster import MakeCluster
from support.given_values import echo_study, saved
from support.templated import inflows, templated_study


@pytest.mark.parametrize(
    ("text", "encoding", "copy"),
    [
        ("Q = {inflow}\r\n", "utf-16", "Q = 1\r\n"),
        ("Q =\n{inflow:8.2f}", "utf-8", "Q =\n    1.00"),
        ("Höhe {{ inflow }}", "cp1252", "Höhe 1"),
    ],
)
def test_a_template_is_filled_as_people_write_it(
    make_cluster: MakeCluster, text: str, encoding: str, copy: str
) -> None:
    cluster = echo_study(make_cluster, [1, 2])
    cluster.revise({"runs": {"templates": ["in.txt"]}})
    (cluster.home / "in.txt").write_bytes(text.encode(encoding))
    cluster.run()
    assert (cluster.dir / "runs/0/1/in.txt").read_bytes() == copy.encode(encoding)


def test_a_misspelt_placeholder_is_refused_before_anything_starts(
    make_cluster: MakeCluster,
) -> None:
    cluster = templated_study(make_cluster, "{inflw}\n{inflow}")
    refused = cluster.run(check=False)
    assert refused.returncode == 2 and not cluster.dir.exists()
    assert "case/in.txt:1: {inflw}" in refused.stderr and "mean {inflow}?" in refused.stderr

    cluster.revise({"design": {"not_placeholders": ["{inflw}"]}})
    cluster.run()
    assert inflows(cluster) == [1, 2]


def test_a_placeholder_in_a_file_that_is_no_template_is_refused(make_cluster: MakeCluster) -> None:
    cluster = templated_study(make_cluster, "{inflow}")
    cluster.revise({"runs": {"templates": [], "links": ["case"]}})
    refused = cluster.run(check=False)
    assert refused.returncode == 2
    assert "case/in.txt:1: {inflow}" in refused.stderr and "runs.templates" in refused.stderr


def test_a_spreadsheets_table_gives_its_numbers(make_cluster: MakeCluster) -> None:
    cluster = echo_study(make_cluster, [])
    (cluster.home / "cases.csv").write_bytes(b"inflow;n\r\nm3/s;-\r\n950,5;1\r\n80,5;2\r\n")
    refused = cluster.run(check=False)
    assert refused.returncode == 2 and "line 2" in refused.stderr and "units" in refused.stderr

    (cluster.home / "cases.csv").write_bytes(b"inflow;n\r\n950,5;1\r\n;\r\n80,5;2\r\n;\r\n")
    cluster.run()
    assert inflows(cluster) == [80.5, 950.5]
    assert sorted(saved(cluster)["parameter_inflow"].values) == [80.5, 950.5]
