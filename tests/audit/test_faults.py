"""Every fault, on real processes under load. `scripts/bench faults` mixes them afresh."""

import os
import subprocess
import sys
from pathlib import Path
from typing import Any, Callable, Mapping

import pytest
import xarray

from audit.checker.history import History
from audit.checker.promises import violations
from audit.recorder.events import read_folder
from audit.recorder.launcher import solver_command
from audit.rig.faults import FAULTS, PEOPLES_FAULTS, REPAIR_FAULTS
from audit.rig.layouts import LAYOUTS
from audit.rig.rig import STUDY, why_not_isolated
from support.studies import manifest_of
from support.cluster import Cluster, merged, wait_until

SEED = int(os.environ.get("QUORRA_AUDIT_SEED", 1))
pytestmark = pytest.mark.timeout(900)


def audit(
    home: Path, faults: list[str], changes: Mapping[str, Any] = {}, layout: str = "six"
) -> None:
    if any(FAULTS[name].needs_root for name in faults) and why_not_isolated():
        pytest.skip(why_not_isolated())
    rig = LAYOUTS[layout].rig(home, SEED, changes, rate=4)
    with rig.playing():
        for name in faults:
            FAULTS[name].play(rig)
    assert not violations(rig.history()), f"the study and its record are in {home}"


SCENARIOS = {
    "processes": """rank_killed rank_down rank_stopped leader_killed leader_deposed_and_woken
        standby_down supervisor_killed etcd_stopped everything_killed""",
    "directories": """rank_wiped rank_restored rank_torn rank_bits_flipped
        rank_bits_flipped_while_running rank_killed_while_recovering too_many_disks_lost""",
    "amnesia": """etcd_amnesia rank_restored_as_leader_and_etcd_forget leader_down
        etcd_wiped etcd_restored etcd_bits_flipped study_stopped_and_started""",
    "disks": """disk_full disk_failing host_loses_power everything_loses_power
        disk_lost_while_another_is_full""",
    "partitions": """host_cut_off leader_cut_off_with_the_clients host_deaf host_mute
        two_hosts_cut_apart every_host_cut_off""",
    "storms": "storm_of_crashes_and_cuts storm_with_one_forgetful_rank storm_while_shards_move",
    "unreachable": """host_cut_from_the_clients leader_cut_from_the_clients
        host_cut_from_the_servers""",
    "membership": """rank_joins_and_one_is_drained as_many_disks_lost_as_allowed
        oldest_host_replaced oldest_host_replaced oldest_host_replaced
        host_destroyed_and_replaced""",
    "boots": """host_boots_on_an_empty_disk leaders_host_boots_on_an_old_disk drained_host_boots
        study_restored_from_its_backup""",
}
SMALL_CLUSTERS = {
    "two": """one_of_two_gone_for_good new_rank_cannot_stand_in
        one_of_two_gone_with_etcd etcd_garbles_the_ledger""",
    "three": "majority_goes_back_in_time one_of_three_gone_as_another_restarts",
    "spare": "majority_goes_back_in_time all_but_a_quorum_down",
    "five": "majority_goes_back_in_time all_but_a_quorum_down",
}
WHILE_LATE = {
    "keepers": "keeper_killed keeper_restored keeper_drained late_rank_wiped",
    "others": """late_rank_wakes_as_it_is_replaced leader_killed_while_shards_are_late
        everything_loses_power_while_shards_are_late
        study_stopped_and_exported_while_shards_are_late""",
}
# They take too long for the suite.
ONLY_IN_THE_BENCHMARK = """shards_move_under_a_pin leaders_host_cut_off_for_long leaders_host_flaps
    successor_killed_while_leaders_host_is_cut_off power_fails_on_one_host_after_another
    launcher_killed_with_the_leader rank_stutters storm_while_shards_are_late
    study_restored_while_shards_are_late one_of_five_down_as_two_restart
    all_hosts_boot_and_one_has_forgotten host_cut_off_as_another_returns every_disk_runs_short
    launcher_killed_at_a_stop keepers_handoffs_spoilt archives_spoilt_while_running
    every_disk_runs_short_between_runs"""
WHEN_KEPT = "archives_spoilt"
WHEN_CRAMPED = "late_rank_is_named handoffs_fill_their_room"


def test_no_fault_is_left_out() -> None:
    lists = [*(SCENARIOS | SMALL_CLUSTERS | WHILE_LATE).values(), WHEN_CRAMPED]
    lists += [WHEN_KEPT, ONLY_IN_THE_BENCHMARK, *PEOPLES_FAULTS, *REPAIR_FAULTS]
    assert set(" ".join(lists).split()) == set(FAULTS)
    assert {name for layout in LAYOUTS.values() for name in layout.faults} == set(FAULTS)


@pytest.mark.parametrize("scenario", SCENARIOS)
def test_every_promise_is_kept_under_faults(tmp_path: Path, scenario: str) -> None:
    audit(tmp_path, SCENARIOS[scenario].split())


@pytest.mark.parametrize("layout", SMALL_CLUSTERS)
def test_small_clusters_keep_every_promise(tmp_path: Path, layout: str) -> None:
    audit(tmp_path, SMALL_CLUSTERS[layout].split(), layout=layout)


@pytest.mark.parametrize("scenario", WHILE_LATE)
def test_every_promise_is_kept_while_shards_are_late(tmp_path: Path, scenario: str) -> None:
    audit(tmp_path, WHILE_LATE[scenario].split(), layout="late")


def test_the_status_explains_late_shards_and_a_lack_of_room_for_handoffs(tmp_path: Path) -> None:
    audit(tmp_path, WHEN_CRAMPED.split(), {"cells": 16001}, layout="cramped")


def test_a_study_that_states_its_error_keeps_every_promise(tmp_path: Path) -> None:
    faults = """rank_killed rank_wiped leader_killed rank_torn rank_joins_and_one_is_drained
        everything_killed rank_stopped"""
    audit(tmp_path, faults.split(), layout="stated")


def test_runs_that_call_no_rank_until_they_are_due_keep_every_promise(tmp_path: Path) -> None:
    audit(tmp_path, ["rank_down"], layout="crowd")


def test_fields_of_every_size_and_kind_keep_every_promise(tmp_path: Path) -> None:
    audit(tmp_path, ["study_stopped_and_exported_while_shards_are_late"], layout="fields")


def test_moments_and_kept_values_outlast_damage_to_archives(tmp_path: Path) -> None:
    audit(tmp_path, WHEN_KEPT.split(), layout="analysed")


def test_a_binned_study_keeps_every_promise(tmp_path: Path) -> None:
    audit(tmp_path, ["rank_torn", "everything_killed"], layout="binned")


def test_binned_fields_among_others_keep_every_promise_and_other_values_would_not(
    tmp_path: Path,
) -> None:
    audit(tmp_path, ["rank_wiped"], layout="mixed")
    events = list(read_folder(tmp_path / "records"))
    for field in History(events).final["study"]["fields"]:
        field["absolute_error"] = field["absolute_error"] and field["absolute_error"] / 2
    assert {"chosen_error", "kept_values_are_as_sent"} <= set(violations(History(events)))

    events = list(read_folder(tmp_path / "records"))
    history = History(events)
    history.winners[history.final["manifest"][-1]]["salt"] += ", with other values"
    found = violations(History(events))
    for promise in "stated_error", "chosen_error", "exact_where_promised":
        assert any(how.startswith("flood_depth") for how in found[promise])


def test_three_replicas_survive_two_lost_disks(tmp_path: Path) -> None:
    audit(tmp_path, ["as_many_disks_lost_as_allowed"] * 3, {"server": {"replicas": 3}})


def test_one_host_with_two_ranks_and_one_etcd_member_keeps_every_promise(tmp_path: Path) -> None:
    faults = """etcd_restored etcd_bits_flipped etcd_wiped rank_restored rank_wiped rank_torn
        leader_deposed_and_woken rank_restored_as_leader_and_etcd_forget everything_loses_power"""
    audit(tmp_path, faults.split(), {"server": {"ranks": 2, "coordinators": 2}})


def test_a_killed_launcher_neither_loses_nor_doubles_a_run(
    tmp_path: Path, make_cluster: Callable[..., Cluster]
) -> None:
    records, count = tmp_path / "records", 80
    plans = "honest," * 7 + "dies,abandons,dies-finishing"
    command = solver_command(records / "solvers.jsonl", plans, 1, STUDY["cells"])
    runs = {"count": count, "concurrency": 8, "command": command}
    cluster = make_cluster(merged(STUDY, {"runs": runs, "server": {"ranks": 3}}))

    def history() -> History:
        return History(read_folder(records))

    def await_acknowledgments(number: int) -> None:
        wait_until(lambda: len(history().acknowledgments) >= number, f"{number} runs")

    cluster.start_run()
    for number in (5, 15, 25, 35):
        await_acknowledgments(number)
        cluster.kill(cluster.nodes("launcher")[0]["name"])
    await_acknowledgments(45)
    cluster.kill_everything()
    assert cluster.start_run().wait() == 0
    with xarray.open_dataset(cluster.dir / "maps.nc") as maps:
        exported = manifest_of(maps)

    cluster.up()
    finish = [sys.executable, "-m", "audit.record", "finish", "--records", str(records)]
    subprocess.run([*finish, "--dir", str(cluster.dir)], env=cluster.environment, check=True)
    assert not violations(history())
    assert history().final["manifest"] == exported and len(exported) == count
    started = [(event["run"], event["claim"]) for event in history()["started"]]
    assert len(set(started)) == len(started)
