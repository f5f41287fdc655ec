"""The clusters that are audited, and the faults that each is promised to get over."""

from dataclasses import dataclass
from pathlib import Path
from typing import Any, Iterable, Mapping

from audit.rig.faults import FAULTS, LATE_FAULTS, QUORUM_FAULTS
from audit.rig.rig import Rig
from support.cluster import merged


@dataclass(frozen=True)
class Layout:
    changes: Mapping[str, Any]  # to STUDY
    ranks_per_host: int
    faults: list[str]

    def rig(self, home: Path, seed: int, changes: Mapping[str, Any], rate: float) -> Rig:
        return Rig(home, seed, merged(changes, self.changes), rate, self.ranks_per_host)


def without(names: Iterable[str], *unwanted: str) -> list[str]:
    return [name for name in names if name not in unwanted]


# One etcd member of several is wiped when it restarts, and so cannot serve a garbled ledger.
GENERAL = without(FAULTS, *QUORUM_FAULTS, *LATE_FAULTS, "etcd_garbles_the_ledger")
OF_ODD = [*GENERAL, "all_but_a_quorum_down", "majority_goes_back_in_time"]
OF_THREE = [*OF_ODD, "one_of_three_gone_as_another_restarts"]
# These need more than the one shard that 16 cells make.
OF_SHARES = ("rank_joins_and_one_is_drained", "shards_move_under_a_pin", "too_many_disks_lost")
# Two ranks go on without nobody, so these are over before an acknowledgment is awaited.
OF_TWO = """rank_killed rank_killed_while_recovering rank_wiped rank_restored rank_torn
    rank_bits_flipped leader_killed leader_down leader_deposed_and_woken supervisor_killed
    etcd_wiped etcd_restored etcd_bits_flipped etcd_garbles_the_ledger
    rank_restored_as_leader_and_etcd_forget
    everything_killed everything_loses_power study_stopped_and_started every_host_cut_off
    storm_of_crashes_and_cuts storm_with_one_forgetful_rank storm_while_shards_move
    rank_joins_and_one_is_drained shards_move_under_a_pin
    one_of_two_gone_for_good one_of_two_gone_with_etcd new_rank_cannot_stand_in""".split()

LAYOUTS = {
    "six": Layout({}, 2, GENERAL),
    # A silent rank keeps its shards for longer, so that other faults find them late.
    "late": Layout({"server": {"rank_timeout": "8 s"}}, 2, list(LATE_FAULTS)),
    "two": Layout({"server": {"ranks": 2, "coordinators": 2}}, 1, OF_TWO),
    "three": Layout({"server": {"ranks": 3}}, 1, OF_THREE),
    "spare": Layout({"cells": 16, "server": {"ranks": 3}}, 1, without(OF_THREE, *OF_SHARES)),
    "five": Layout(
        {"server": {"ranks": 5, "replicas": 3}}, 1, without(OF_ODD, "too_many_disks_lost")
    ),
}
