"""With no options, a study on several machines is safe, and its jobs can reach it."""

from audit.rig.site import Site


def test_three_hosts_get_three_ranks_and_keep_them_through_edits(site: Site) -> None:
    site.study = site.study | {"server": {"threads": 1}}
    n01, n02, n03 = site.add("n01", "n02", "n03")
    for count in 20, 21:
        site.revise(runs={"count": count})
        n01.must("up", site.file, *site.over(n01, n02, n03))
        assert n01.is_replicated(120)
        assert sorted(rank["host"] for rank in n01.nodes("rank")) == ["n01", "n02", "n03"]
        n01.must("down")


def test_a_study_leaves_loopback_when_its_jobs_leave_the_machine(site: Site) -> None:
    n01, n02 = site.add("n01", "n02")
    n01.must("up", site.file, *site.data)
    assert n01.counts(0) and {rank["host"] for rank in n01.nodes("rank")} == {"127.0.0.1"}
    site.revise(runs={"scheduler": "slurm"})
    assert "quorra down" in n01.quorra("up", site.file).stderr
    n01.must("down")
    n01.must("up", site.file)
    assert n02.counts(1) and n01.manifest() == [0, 1]
