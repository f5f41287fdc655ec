"""The clusters that are audited, and the faults that each is promised to get over."""

from dataclasses import dataclass
from pathlib import Path
from typing import Any, Iterable, Mapping

from audit.recorder.launcher import solver_command
from audit.recorder.values import GATE_FIELD, INPUTS, NOISE_FIELD, NOISE_WIDTH, SWEPT_FIELD
from audit.recorder.values import inputs_of
from audit.recorder.viewer import finest_stride
from audit.rig.faults import FAULTS, KEPT_FAULTS, LATE_FAULTS, PEOPLES_FAULTS, QUORUM_FAULTS
from audit.rig.faults import REPAIR_FAULTS
from audit.rig.rig import STUDY, Rig
from support.cluster import merged


@dataclass(frozen=True)
class Layout:
    changes: Mapping[str, Any]  # to STUDY
    ranks_per_host: int
    faults: list[str]
    load: tuple[object, ...] = ()  # options for the recorder
    solvers: str = ""  # the plans of the solvers, if Quorra's own launcher is to start them
    ordinary: bool = False  # whether root should play an ordinary user

    def rig(self, home: Path, seed: int, changes: Mapping[str, Any], rate: float) -> Rig:
        load = ("--rate", rate, *self.load)
        study = merged(merged(STUDY, changes), self.changes)
        cells = study["cells"]
        study["gauges"] = list(range(0, cells, finest_stride(cells) * (cells // 23 + 1)))
        if GATE_FIELD in study["fields"]:
            study["design"] = {"table": str(write_inputs(home))}
        if self.solvers:
            record = home / "records" / "solvers.jsonl"
            command = solver_command(record, self.solvers, 1.5, cells)
            study = merged(study, {"runs": {"command": command}})
        return Rig(home, seed, study, load, self.ranks_per_host)


def write_inputs(home: Path) -> Path:
    rows = [INPUTS, *map(inputs_of, range(STUDY["runs"]["count"]))]
    table = home / "inputs.csv"
    table.write_text("".join(",".join(map(str, row)) + "\n" for row in rows))
    return table


def without(names: Iterable[str], *unwanted: str) -> list[str]:
    return [name for name in names if name not in unwanted]


# One etcd member of several is wiped when it restarts, and so cannot serve a garbled ledger.
SPECIAL = "etcd_garbles_the_ledger", "launcher_killed_with_the_leader", "launcher_killed_at_a_stop"
GENERAL = without(FAULTS, *QUORUM_FAULTS, *LATE_FAULTS, *KEPT_FAULTS, *PEOPLES_FAULTS, *SPECIAL)
GENERAL = without(GENERAL, *REPAIR_FAULTS)
WHILE_LATE = without(LATE_FAULTS, "handoffs_fill_their_room")
OF_ODD = [*GENERAL, "all_but_a_quorum_down", "majority_goes_back_in_time"]
# Three ranks rightly wait if one restarts while another is away, which has a fault of its own.
OF_THREE = [
    *without(OF_ODD, "successor_killed_while_leaders_host_is_cut_off"),
    "one_of_three_gone_as_another_restarts",
]
# Its states are so large that a checkpoint of every shard would take many minutes to come.
OF_STATED = without(GENERAL, "shards_move_under_a_pin")
# These end the solvers, or the launcher's study.
STOPPING = [name for name in FAULTS if name.startswith(("study_", "everything_loses_power"))]
# These need more than the one shard that 16 cells make.
OF_SHARES = ("rank_joins_and_one_is_drained", "shards_move_under_a_pin", "too_many_disks_lost")
OF_DISKS = """rank_killed rank_wiped rank_restored rank_torn everything_loses_power
    rank_joins_and_one_is_drained""".split()
# Its runs are long, and so is each fault. These are the ones that solvers must hear of.
OF_CROWDS = """rank_down rank_stopped rank_wiped leader_killed leader_deposed_and_woken etcd_amnesia
    everything_killed host_cut_off host_deaf host_mute host_cut_from_the_servers
    host_cut_from_the_clients leader_cut_from_the_clients leaders_host_cut_off_for_long
    leaders_host_flaps power_fails_on_one_host_after_another rank_joins_and_one_is_drained
    host_destroyed_and_replaced storm_of_crashes_and_cuts majority_goes_back_in_time""".split()
# The study ends by itself, so these are few and short.
OF_STOPS = (
    ["launcher_killed_at_a_stop"] * 5
    + """rank_down rank_wiped rank_restored leader_deposed_and_woken
    etcd_amnesia everything_killed host_cut_off""".split()
)
# Two ranks go on without nobody, so these are over before an acknowledgment is awaited.
OF_TWO = """rank_killed rank_killed_while_recovering rank_wiped rank_restored rank_torn
    rank_bits_flipped leader_killed leader_down leader_deposed_and_woken supervisor_killed
    etcd_wiped etcd_restored etcd_bits_flipped etcd_garbles_the_ledger
    rank_restored_as_leader_and_etcd_forget
    everything_killed everything_loses_power study_stopped_and_started every_host_cut_off
    storm_of_crashes_and_cuts storm_with_one_forgetful_rank storm_while_shards_move
    rank_joins_and_one_is_drained shards_move_under_a_pin
    one_of_two_gone_for_good one_of_two_gone_with_etcd new_rank_cannot_stand_in""".split()

# A silent rank keeps its shards for longer, so that other faults find them late.
PATIENT: dict[str, Any] = {"rank_timeout": "8 s"}
# The rig extends the study as it goes, and finishes it at one of these counts.
STATED = {
    "error": 2,
    "thresholds": [0],
    "runs": {
        "count": 120,
        "extensions": [160, 200, 250, 320, 400, 500, 640, 800, 1000, 1300, 1700, 2200, 3000, 5000],
    },
}
SHUFFLED = {"runs": {"order": "shuffled", "window": 64}}
# The recorder then starts the runs in the order of their ids.
SWEPT = {"runs": {"order": "any"}, "fields": {SWEPT_FIELD: {}, "speed": {"precision": "float64"}}}
GATE = {GATE_FIELD: {"steps": 1, "keep_values": True, "sensitivity": True}}
ANALYSED = {"fields": {"depth": {}, "speed": {"precision": "float64", "moments": True}, **GATE}}
# The tolerance is met after about 500 runs.
STOPPED = {
    "percentiles": [25, 50, 75],
    "fields": {"depth": {}, NOISE_FIELD: {"steps": 1, "tolerance": 0.064 * NOISE_WIDTH}},
    "runs": {"count": 2400, "concurrency": 8, "stop_at": list(range(24, 2400, 24))},
}
LAUNCHED_PLANS = "honest," * 7 + "dies,abandons,dies-finishing"
# The wall is so small that most shards have none of it.
FIELDS = {
    "cells": 4001,
    "time": {"times": [0, 0.5, 4]},
    "places": {"wall": {"cells": 37}, "bed": {"cells": 9001}},
    "fields": {
        "depth": {"keep": False, "missing": 0},
        "speed": {"precision": "float64"},
        "pressure": {"place": "wall", "steps": 5, "gauges": [36], "keep_values": True},
        "scour": {"place": "bed", "steps": 1},
        "peak": {"derive": "peak", "from": "depth", "keep_values": True, "moments": True},
        "slowest": {"derive": "lowest", "from": "speed"},
        "crest": {"derive": "time_of_peak", "from": "speed"},
        "arrival": {"derive": "arrival_time", "from": "depth", "above": 0, "keep_values": True},
        "duration": {"derive": "time_above", "from": "depth", "above": 0},
        **GATE,
    },
    "server": PATIENT,
}
# Its steps fill a chain and begin another.
CENTIMETRE = {"absolute_error": 0.01, "thresholds": [0], "outside": 0}
BINNED: dict[str, Any] = {
    "steps": 10,
    "time": {"times": list(range(10))},
    "fields": {"flood_depth": CENTIMETRE | {"moments": True}},
    "server": PATIENT,
}
MIXED = BINNED | {
    "fields": {
        **BINNED["fields"],
        "flood_speed": CENTIMETRE
        | {"precision": "float64", "relative_error": 0.005, "confirm_relative_error": True},
        "flood_load": {"outside": 0, "steps": 2},
        "flood_kept": CENTIMETRE | {"steps": 2, "keep_values": True},
        "peak": {"derive": "peak", "from": "flood_depth"},
        "arrival": {
            "derive": "arrival_time",
            "from": "flood_depth",
            "above": 0,
            "absolute_error": 0.25,
        },
    }
}

LAYOUTS = {
    "six": Layout({}, 2, GENERAL),
    "analysed": Layout(ANALYSED, 2, [*GENERAL, *KEPT_FAULTS]),
    "late": Layout({"server": PATIENT}, 2, WHILE_LATE),
    "late-triple": Layout(
        ANALYSED | {"server": {"replicas": 3, **PATIENT}}, 2, [*WHILE_LATE, *KEPT_FAULTS]
    ),
    "stated": Layout(merged(STATED, SHUFFLED) | {"server": PATIENT}, 2, [*OF_STATED, *WHILE_LATE]),
    "sweep": Layout(merged(STATED, SWEPT) | {"server": PATIENT}, 2, [*WHILE_LATE, *OF_DISKS]),
    "fields": Layout(FIELDS, 2, [*WHILE_LATE, *OF_DISKS, *KEPT_FAULTS, "storm_while_shards_move"]),
    "stated-fields": Layout(merged(STATED, SHUFFLED) | FIELDS, 2, [*WHILE_LATE, *OF_DISKS]),
    "binned": Layout(BINNED, 2, [*GENERAL, *WHILE_LATE]),
    "mixed": Layout(MIXED, 2, [*GENERAL, *WHILE_LATE, *KEPT_FAULTS]),
    "relayed": Layout(merged(BINNED, {"server": {"relay_port": 7000}}), 2, GENERAL),
    "launched": Layout(
        merged(STATED, {"runs": {"concurrency": 8, "order": "shuffled", "window": 12}}),
        2,
        [*without(OF_STATED, *STOPPING), "launcher_killed_with_the_leader"],
        ("--concurrency", 0),
        solvers=LAUNCHED_PLANS,
    ),
    "stopping": Layout(STOPPED, 2, OF_STOPS, ("--concurrency", 0), solvers=LAUNCHED_PLANS),
    "cramped": Layout(
        {"server": {"handoff_disk": "400 kB", "staging_memory": "2 MB", **PATIENT}},
        2,
        [*LATE_FAULTS, *OF_DISKS],
    ),
    "people": Layout({}, 2, list(PEOPLES_FAULTS)),
    "ordinary": Layout(ANALYSED | {"server": PATIENT}, 2, [*GENERAL, *WHILE_LATE], ordinary=True),
    # Over 32 runs at once, whose ends often seem so far off that they call no rank.
    "crowd": Layout(
        {"cells": 8009, "steps": 18, "server": {"ranks": 3}},
        1,
        OF_CROWDS,
        ("--concurrency", 64, "--run-seconds", 12),
    ),
    "two": Layout({"server": {"ranks": 2, "coordinators": 2}}, 1, OF_TWO),
    "three": Layout({"server": {"ranks": 3}}, 1, OF_THREE),
    "three-mixed": Layout(merged(MIXED, {"server": {"ranks": 3}}), 1, [*REPAIR_FAULTS, *OF_DISKS]),
    "spare": Layout({"cells": 16, "server": {"ranks": 3}}, 1, without(OF_THREE, *OF_SHARES)),
    "five": Layout(
        {"server": {"ranks": 5, "replicas": 3}},
        1,
        [*without(OF_ODD, "too_many_disks_lost"), "one_of_five_down_as_two_restart"],
    ),
}
