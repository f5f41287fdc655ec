"""Machines that share a home each have a study of their own, at one path of a local disk."""

from audit.rig.site import Site


def test_another_machines_study_is_not_taken_for_a_lost_one(site: Site) -> None:
    site.dir = site.local / "D"
    first, second = site.add("n01", "n02")
    first.must("up", site.file)
    assert first.counts(0)
    first.must("down")
    second.must("up", site.file)


def test_another_machines_study_does_not_hide_a_lost_one(site: Site) -> None:
    site.dir = site.local / "D"
    first, second = site.add("n01", "n02")
    second.must("up", site.file)
    first.must("up", site.file)
    assert first.counts(0)
    first.must("down")
    second.must("down")
    first.shell(f"mv {site.dir} {site.dir}.lost")
    assert "--allow-new" in first.quorra("up", site.file).stderr
