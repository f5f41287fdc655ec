"""A restore touches only what is its own."""

import pytest

from support.cluster import ROOT


@pytest.mark.xfail(reason="the guide's restore sets back other studies")
def test_restoring_by_the_guide_spares_other_studies_on_the_same_disk(site):
    if "mv /local/data /local/data.old" not in (ROOT / "docs/guide/backups.md").read_text():
        return
    (n01,) = site.add("n01")
    data, other = site.local / "data", site.home / "other"
    n01.must("up", site.file, *site.data)
    assert n01.counts(0)
    n01.must("down")
    n01.shell(f"mkdir backup; cp -a D {data} backup")
    if not n01.accepts("up", site.file, "--data-dir", data, dir=other):
        return  # two studies may be refused one --data-dir
    assert n01.counts(0, 1, dir=other)
    n01.must("down", dir=other)

    n01.shell(f"mv D D.old && cp -a backup/D D; mv {data} {data}.old && cp -a backup/data {data}")
    n01.must("restore")
    n01.must("up", site.file, "--timeout", 10, dir=other)
    assert n01.manifest(other) == [0, 1]


@pytest.mark.xfail(reason="a restored copy takes a renamed original's data")
def test_a_copy_does_not_take_the_data_of_an_original_that_was_renamed(site):
    (n01,) = site.add("n01")
    n01.must("up", site.file, *site.data)
    assert n01.counts(0, 1)
    n01.must("down")
    n01.shell("cp -a D backup; mv D E")
    site.dir = site.home / "E"
    n01.must("up", site.file)
    assert n01.counts(2)
    n01.must("down")

    n01.shell("cp -a backup COPY")
    if n01.accepts("restore", dir="COPY"):
        n01.quorra("export", dir="COPY", timeout=30)
    n01.shell("rm -r COPY")
    n01.must("up", site.file, "--timeout", 10)
    assert n01.manifest() == [0, 1, 2]


@pytest.mark.xfail(reason="restore deletes its invitation")
def test_restore_keeps_the_invitation_that_it_is_given(site):
    n01, n02, _ = site.three_apart()
    n01.must("down")
    for machine in n01, n02:
        machine.shell(f"cd {site.local}; mv D backup; cp -a backup D")
    n01.must("restore", "--host", "n01")
    invitation = site.dir / "invitation"
    n02.shell(f"cp -a {n01.disk}/D/invitation {invitation}")
    n02.must("restore", "--host", "n02", "--invitation", invitation)
