"""Open bugs of the operator's commands. The README's known issues describe each."""

import pytest

from support.cluster import wait_until, within


def refuses(machine, *words):
    """A command that merely fails, or runs out of time, must not make a test pass."""
    done = machine.quorra(*words)
    assert done.returncode == 0 or "Nothing was changed" in done.stderr, done.stderr
    return done.returncode != 0


@pytest.mark.xfail(strict=True, reason="it looks like a sharing host whose record has been lost")
def test_a_host_with_its_own_directory_and_a_data_dir_is_seen_to_run_after_it_was_listed(site):
    own = site.local / "D"
    site.revise(server={"ranks": 2})
    n01, n02 = site.add("n01", "n02")
    n01.must("up", site.file, "--host", "n01", "--ranks", 1, "--no-wait")
    n01.must("invite", "invitation")
    join = "server", "--invitation", "invitation", "--host", "n02", "--no-wait"
    n02.must(*join, "--data-dir", site.local / "data", dir=own)
    assert n01.is_replicated() and n01.counts(0)
    n01.must("down")
    if not refuses(n01, "up", site.file, *site.over(n01, n02)):
        n01.must("down")

    n01.must("up", site.file, "--host", "n01", "--no-wait")
    n02.must("boot", "--host", "n02", dir=own)
    assert n01.counts(1)
    assert within(4, lambda: len(n01.nodes("supervisor")) == 2), "n02 is shown as down"


@pytest.mark.xfail(strict=True, reason="its rank left a log and a folder here before it moved")
def test_a_host_that_took_a_rank_into_its_own_directory_cannot_be_listed(site):
    site.revise(server={"ranks": 3})
    n01, n02 = site.add("n01", "n02")
    n01.must("up", site.file, "--host", "n01")
    assert n01.counts(0)
    n01.must("invite", "invitation")
    join = "server", "--invitation", "invitation", "--host", "n02", "--replace", "rank-1"
    n02.must(*join, dir=site.local / "D")
    n01.must("down")
    refusal = n01.quorra("up", site.file, *site.over(n01, n02), "--no-wait")
    assert "n02 has a directory of its own" in refusal.stderr


@pytest.mark.xfail(strict=True, reason="it looks like a host that has its own directory")
def test_a_sharing_host_can_be_listed_though_it_has_left_no_trace(site):
    machines = n01, *_ = site.three_sharing()
    assert n01.is_replicated()
    n01.must("down")
    n01.shell(f"cd {site.dir}; rm -r nodes/rank-1 logs locks")
    n01.must("up", site.file, *site.over(*machines), "--no-wait")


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
