"""Open bugs of the operator's commands. The README's known issues describe each."""

import pytest


def refuses(machine, *words):
    """A command that merely fails, or runs out of time, must not make a test pass."""
    done = machine.quorra(*words)
    assert done.returncode == 0 or "Nothing was changed" in done.stderr, done.stderr
    return done.returncode != 0


@pytest.mark.xfail(strict=True, reason="the first number of ranks is part of the study's layout")
def test_a_study_that_waits_for_its_first_ranks_begins_when_fewer_are_asked_for(site):
    site.revise(server={"ranks": 3})
    (n01,) = site.add("n01")
    n01.must("up", site.file, "--host", "n01", "--ranks", 2, "--no-wait")
    n01.must("invite", "invitation")
    site.revise(server={"ranks": 2})
    n01.must("up", site.file, "--host", "n01", "--timeout", 3)


@pytest.mark.xfail(raises=AssertionError, reason="`quorra boot` calls only the old ports")
def test_the_others_boot_after_the_first_host_has_been_given_other_ports(site):
    n01, n02, _ = site.three_apart()
    n01.must("down")
    if refuses(n01, "up", site.file, "--host", "n01", "--no-wait", "--base-port", 7000):
        return

    done = n02.quorra("boot", "--host", "n02")

    assert done.returncode != 0 or n02.processes(), done.stdout
