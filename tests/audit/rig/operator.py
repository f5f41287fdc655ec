"""What an operator does with a small study of the synthetic solver, and expects of it."""

from support.cluster import TIMEOUT_S, Argument, Cluster
from support.studies import check_live, play


def stopped_with(cluster: Cluster, runs: list[int], *options: Argument) -> Cluster:
    play(cluster.up(*options), runs)
    cluster.down()
    return cluster


def accepts(cluster: Cluster, *arguments: Argument) -> bool:
    """A refusal must be Quorra's own, and not a crash."""
    result = cluster.quorra(*arguments, check=False, timeout=TIMEOUT_S)
    print(arguments, result.returncode, result.stdout, result.stderr)
    assert result.returncode in (0, 1, 2)
    assert not result.returncode or result.stderr
    return not result.returncode


def starts(cluster: Cluster, *options: Argument) -> bool:
    return accepts(cluster, "up", cluster.study_file, "--timeout", 10, *options)


def assert_holds(cluster: Cluster, runs: list[int], *options: Argument) -> None:
    """The study starts, has exactly these runs, and counts one more."""
    cluster.up(*options)
    assert check_live(cluster) == runs
    play(cluster, [19])
    assert check_live(cluster) == [*runs, 19]
