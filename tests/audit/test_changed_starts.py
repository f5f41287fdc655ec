"""Starts after the operator has changed the number of ranks, or the ports."""


def test_a_study_that_waits_for_its_first_ranks_begins_when_fewer_are_asked_for(site):
    site.revise(server={"ranks": 3})
    (n01,) = site.add("n01")
    n01.must("up", site.file, "--host", "n01", "--ranks", 2, "--no-wait")
    n01.must("invite", "invitation")
    site.revise(server={"ranks": 2})
    n01.must("up", site.file, "--host", "n01")


def test_the_others_boot_after_the_first_host_has_been_given_other_ports(site):
    n01, n02, _ = site.three_apart()
    n01.must("down")
    n01.must("up", site.file, "--host", "n01", "--no-wait", "--base-port", 7000)

    done = n02.quorra("boot", "--host", "n02")

    assert done.returncode == 0 and n02.processes(), done.stdout
