"""A large table is read once and shared, and is guarded like a small one."""

import xarray

from support.cluster import Cluster, MakeCluster
from system.test_packages_in_place import extend
from system.test_work_dirs import study_of

ROWS = 80_000  # over a megabyte


def write_table(cluster: Cluster, changed: dict[int, int] = {}) -> None:
    rows = (f"storm-{row},{changed.get(row, 100 + row)}\n" for row in range(ROWS))
    (cluster.home / "events.csv").write_text("event,q\n" + "".join(rows))


def study_with_table(make_cluster: MakeCluster, lines: str) -> Cluster:
    cluster = study_of(make_cluster, lines, environment={"Q": "{q}"})
    cluster.revise({"design": {"table": "events.csv"}})
    write_table(cluster)
    return cluster


def sent(cluster: Cluster) -> list[float]:
    return (
        xarray.load_dataset(cluster.dir / "maps.nc")
        .depth_values.isel(cell=0)
        .values.ravel()
        .tolist()
    )


def test_runs_get_their_rows_without_copies_and_no_edit_reaches_a_row_that_has_run(
    make_cluster: MakeCluster,
) -> None:
    sizes = "max(one.stat().st_size for one in os.scandir() if not one.is_symlink())"
    cluster = study_with_table(make_cluster, f'assert {sizes} < 1e6\nsend(os.environ["Q"])')
    cluster.run()
    write_table(cluster, {1: 999})
    assert "changes the parameters of run 1" in extend(cluster, 3).stderr
    write_table(cluster, {2: 999})
    assert "3 of 3 runs counted" in extend(cluster, 3).stdout
    assert sent(cluster) == [100, 101, 999]


def test_a_solver_may_look_up_its_row_in_a_table_that_nothing_names(
    make_cluster: MakeCluster,
) -> None:
    lines = 'send(open("eve" + "nts." + "csv").readlines()[run + 1].split(",")[1])'
    (cluster := study_with_table(make_cluster, lines)).run()
    assert sent(cluster) == [100, 101]


def test_a_solver_that_is_given_the_originals_path_gets_no_copy(make_cluster: MakeCluster) -> None:
    lines = 'assert os.path.islink("eve" + "nts.csv")\n'
    lines += 'send(open(os.environ["TABLE"]).readlines()[run + 1].split(",")[1])  # events.csv'
    cluster = study_with_table(make_cluster, lines)
    cluster.revise({"runs": {"environment": {"TABLE": "{home}/events.csv"}}})
    cluster.run()
    assert sent(cluster) == [100, 101]
