"""Losing one host, with all its ranks, loses no run and does not stop the study."""

from pathlib import Path

import pytest

from audit.lab.scenario import assert_promises_hold
from support.open_bugs import is_open_but_not_run


@pytest.mark.parametrize(
    "ranks, fault",
    [("3,1", "first_host_on_an_old_disk"), ("2,2,2", "old_disk_among_the_ignorant:power")],
    ids=["two_hosts", "three_hosts"],
)
def test_one_host_on_an_old_disk_loses_no_run(tmp_path, ranks, fault):
    assert_promises_hold(tmp_path, ranks, "", fault)


def test_the_larger_of_two_hosts_can_be_replaced(tmp_path):
    assert_promises_hold(tmp_path, "2,1", "", "gone_and_remedied:1")


def test_a_host_that_was_replaced_while_cut_off_serves_nothing_stale(tmp_path):
    assert_promises_hold(tmp_path, "1,1", "", "replaced_while_only_cut_off")


def test_the_old_process_of_a_replaced_rank_cannot_vouch_for_an_old_ledger(tmp_path):
    assert_promises_hold(tmp_path, "1,1,1", "", "replaced_rank_votes")


def test_the_study_goes_on_as_one_host_returns_and_another_leaves(tmp_path):
    assert_promises_hold(tmp_path, "2,2,2", "", "one_returns_as_another_leaves")


def test_three_ranks_go_on_when_one_is_lost_as_another_restarts(tmp_path):
    assert_promises_hold(tmp_path, "1,1,1", "", "gone_as_another_restarts")


@is_open_but_not_run("two of the hosts have a majority of the votes", "it waits for minutes")
def test_four_hosts_go_on_if_one_does_not_return_from_a_power_cut(tmp_path: Path) -> None:
    assert_promises_hold(tmp_path, "2,2,1,1", "", "first_host_stays_off")
