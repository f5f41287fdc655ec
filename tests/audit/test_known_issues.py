"""Open bugs of the operator's commands. The README's known issues describe each."""

import pytest

from support.cluster import wait_until, within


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


@pytest.mark.xfail(raises=AssertionError, reason="`quorra run` cannot tell that stop from a crash")
def test_a_host_that_down_calls_stopped_stays_so_under_a_run(site):
    site.revise(server={"ranks": 3})
    site.revise(runs={"command": ["sh", "-c", "touch {home}/began; sleep 600"]})
    machines = n01, n02, _ = site.add("n01", "n02", "n03")
    n01.start("quorra", "run", site.file, "--dir", site.dir, *site.over(*machines))
    wait_until((site.home / "began").exists, "the solver")

    done = n02.quorra("down", "--host", "n02")

    if "`quorra run` starts n02 again" not in done.stderr:
        pytest.fail(f"there was no warning: {done.stderr}")
    assert done.returncode == 0 and not within(20, n02.processes)


@pytest.mark.xfail(raises=AssertionError, reason="`quorra boot` calls only the old ports")
def test_the_others_boot_after_the_first_host_has_been_given_other_ports(site):
    n01, n02, _ = site.three_apart()
    n01.must("down")
    if refuses(n01, "up", site.file, "--host", "n01", "--no-wait", "--base-port", 7000):
        return

    done = n02.quorra("boot", "--host", "n02")

    assert done.returncode != 0 or n02.processes(), done.stdout
